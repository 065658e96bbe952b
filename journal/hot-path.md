# The hot path

## Problem

At `baseline`, an append cost 511 µs of server CPU (2.5 R; the target is 1.5), and the main job 1,261 µs (6.5 R; 3).
A profile on a busy host suggested wake-ups and tiny batches. That was only a tenth of the cost at saturation.

## Method

The benchmark shape ran on 16 otherwise idle cores of an EPYC (Zen 3) virtual machine, in closed loops of 128 requests
unless stated. A temporary build read its switches from shared memory, so variants alternated on one running cluster,
for 0.4 to 0.8 s each. Figures are µs of server CPU per request, and each list has all repetitions. Differences under
about 3% are noise. At 85% fill GC made such short intervals vary from 900 to 1,400 µs, so the main job's comparisons
are at 60%.

The profile of appends, early on: socket copies 21%, wake-ups and context switches 10%, `operator new` 7%, copies in
user space 5%, CRCs 4%. No other function reached 1%.

## Result

be5c1f6 with and without all the changes, in three alternating runs on new clusters. R was 208 to 232 µs. Both append
targets and the main job's are missed. The main job was measured for 6 s after half of the usual warm-up, at a write
amplification of 2.3 to 2.4. "After" includes round pacing, which is off by default.

| Workload | Before | After | Median in R |
| --- | --- | --- | --- |
| Appends, random gateway | 523, 506, 544 | 406, 396, 433 | 1.8 |
| Appends, owner | 465, 458, 456 | 347, 356, 360 | 1.6 |
| Main job, 85% full | 976, 1,016, 1,007 | 841, 829, 871 | 3.8 |
| HEAD, 512 in flight on 60,000 objects | 106, 106, 108 | 83, 74, 71 | |
| 4 KiB GET, the same | 172, 164, 189 | 155, 143, 135 | |
| LIST of 1,000, the same | 2,631, 1,638, 2,441 | 1,633, 1,780, 1,511 | |

## Kept

Each cell removes one change from a build that has the others. The host was contended during the first column.

| Build | Appends | Main job, 60% full |
| --- | --- | --- |
| All changes | 534, 530, 539 | 750, 755, 812 |
| Without zero-copy requests | 589, 577, 617 | 846, 771, 800 |
| Without round pacing | 602, 565, 569 | 795, 773, 832 |
| Without the block cache | 555, 573, 586 | 809, 767, 771 |

- **Zero-copy requests** (`vmsplice`, `splice`). On an uncontended host the prototype took 463, 453, 447 to 431, 413,
  404. An [earlier trial](io-layer.md) saw no gain and no way to know when pages are free. A reply is that signal, as it
  proves that the peer has read the request. Targets pay part of the gain back, for the kernel's checks of each 4 KiB
  page. Splicing read replies too gave 953, 1,041, 1,070 against 920, 1,064, 1,151; they have no such signal, and are
  still copied.
- **Round pacing.** With 512 HEADs in flight, 96, 107, 110 became 83, 84, 83. The first version always paced, which
  cost throughput at low concurrency: 13,000 to 11,600 appends/s at 16 in flight, and 29,400 to 26,500 HEAD/s at 32. It
  now paces only while rounds take over 600 µs. A limit of one round in flight gained nothing for appends (501, 497,
  474 against 489, 508, 481). **It is off by default** (`max_round_interval`), because two simulator scenarios fail with
  it: in `PowerLossOfFourNodes` a write waits 10.03 s against a limit of 10, and in
  `EmptyTargetsFillWithoutTurnoverAndMovesThenStop` one target ends 15.6 zones above the mean against a limit of 12.8.
  Whether pacing causes this or only changes the schedule is not known.
- **The block cache.** Nearly all of `operator new` was one load, of the free list's next pointer. The first cache was a
  linked list too, and still took 4% of the profile. Stacks of pointers take 1%.
- **A timerfd** in place of epoll's timeout: 463, 453, 447 against 462, 459, 457, which is within the noise.
- **Not measured singly:** serialized list entries, the batched access log, unsorted timeouts, fewer allocations per
  frame, and cold error formatting.

## Tried and dropped

| Variant | Appends | Reference |
| --- | --- | --- |
| Sleep so that a loop iteration lasts 300 µs | 521, 515, 488 | 489, 508, 481 |
| The same, 700 µs | 520, 530, 502 | |
| `SCHED_BATCH` | 531, 505, 484 | |
| Gateway threads pinned to cores | 479, 486, 480 | |
| Non-temporal stores into memory drives | 506, 521, 507 | |
| jemalloc (a separate cluster) | 521, 524, 541 | 499, 517, 519 |
| mimalloc with huge pages and no decommit (the same) | 510, 513, 527 | |
| Receive blocks of 136 KiB | 478, 465, 456 | 515, 478, 465 |

Sleeping does save CPU below saturation (HEAD at 30,000/s: 207, 219 against 322, 326), but it adds latency and no peak
throughput. First read batches of 1 MiB gave 752, 723, 794 against 750, 755, 812 on the main job, too little for four
times the memory per stalled reader. LTO and profile-guided optimization were not tried.

## Three alternative designs

Appends through a random gateway, on a new cluster for each run, alternating. All were removed in 0015ff5.

| Design | Commit | µs per append | Context switches per append |
| --- | --- | --- | --- |
| Kept: epoll, forwarded payloads, requests handed to the range's thread | | 469, 444, 446 | 0.81 |
| io_uring for sockets | 37cdd35 | 486, 453, 497 | 0.74 |
| The connection moves to the range's thread | a9ba5c1 | 465, 451, 474 | 0.82 |
| Payloads go from the receiving gateway to the targets | 2ff3087 | 566, 553, 549 | 1.63 |

- **io_uring** used provided buffers, single-shot receives, deferred task work and one system call per iteration. It
  saves system call entries, which were under 1%, and none of the TCP processing or copies.
- **Moving the connection** applies to a sixth of the requests, and to fewer with more gateways. It replaces the reply's
  hand-off by `dup`, `close` and two `epoll_ctl` calls. The generator shares connections among trips; a client that
  sends one trip to its owner on its own connection would move once, which was not measured.
- **Direct payloads:** the owner's round names the receiving gateway, and each target fetches the payload there. That
  saves one transfer, and adds six messages that rarely share a batch. It also stalls the owner's log if that gateway
  fails, because an LSN is never abandoned. Pushing payloads ahead of the round needs as many messages, and was not built.

## What remains

In the last profile of appends, copies out of sockets and their checks take 15%, wake-ups 10 to 15%, copies into drives
5% and CRCs 4%. The rest is spread over the TCP stack and our code, where the largest class (the index) has under 2%.
Our unverified explanation is cache and TLB misses: the payloads evict everything else, and the machine had no hardware
counters to confirm it. Unlike the roofline, three quarters of the appends also cross a further connection.
