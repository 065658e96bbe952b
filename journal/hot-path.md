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
amplification of 2.3 to 2.4. "After" includes round pacing.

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
  page. Splicing read replies too gave 953, 1,041, 1,070 against 920, 1,064, 1,151; they had no such signal until
  [receipts](read-path.md) were added.
- **Round pacing.** With 512 HEADs in flight, 96, 107, 110 became 83, 84, 83. The first version always paced, which
  cost throughput at low concurrency: 13,000 to 11,600 appends/s at 16 in flight, and 29,400 to 26,500 HEAD/s at 32. It
  now paces only while rounds take over 600 µs. A limit of one round in flight gained nothing for appends (501, 497,
  474 against 489, 508, 481). It was off at first, because two simulator scenarios failed with
  it: in `PowerLossOfFourNodes` a write waited 10.03 s against a limit of 10, and in
  `EmptyTargetsFillWithoutTurnoverAndMovesThenStop` one target ended 15.6 zones above the mean against a limit of 12.8.
  Both pass with it since [GC defers replicas](deferred-replicas.md).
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
times the memory per stalled reader. [build-flags.md](build-flags.md) covers LTO and profile-guided optimization.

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

## A second pass

Consecutive runs on the shared host differed by 20%. One of them made huge pages look like a gain of 25% (305 to 225 µs),
which was wrong. So two clusters ran **at the same time on the same eight or nine cores**, one per variant, and received the same noise.
That resolves about 2%, but favours a variant that sleeps more, so its latencies mean nothing. Each list is three consecutive
intervals of one run of appends, with 96 in flight unless stated. Shape A has 3 gateways of one thread and 3 targets; B has 3 of two
threads and 6 targets.

| Change | Shape | Without | With | Decision |
| --- | --- | --- | --- | --- |
| Receive buffers in huge pages | A | 235, 239, 237 | 222, 225, 235 | Kept |
| Round pacing | A | 225, 229, 212 | 230, 224, 214 | |
| | B | 345, 354, 351 | 348, 358, 339 | |
| | B, open loop of 9,000/s | 417, 411, 388 | 384, 371, 358 | On by default |
| The whole heap in huge pages, never decommitted | A | 231, 227, 217 | 228, 221, 220 | |
| | B | 355, 343, 342 | 327, 324, 335 | Dropped: memory that index merges free would stay resident |
| No decommit alone | A | 245, 264, 241 | 243, 267, 237 | Dropped |
| Loop iterations of at least 700 µs | A | 205, 208, 210 | 203, 209, 202 | |
| | B | 370, 371, 357 | 344, 346, 328 | |
| | B, open loop of 9,000/s | 375, 392, 377 | 381, 395, 383 | Dropped: it delays every hop, and gains only at saturation |
| The same, 1,500 µs | B | 374, 354, 364 | 349, 336, 344 | Dropped |
| One move fewer per coroutine result | B | 422, 358, 392 | 422, 364, 409 | Dropped |
| Prefetching 1 KiB of the caller's frame on return | B | 388, 370, 390 | 390, 359, 395 | Dropped |

- **Huge pages** help because `vmsplice` and the receiver's copy then touch one page descriptor per payload, not 17.
- **Pacing at low concurrency**, in appends/s without and with it, alternating: on file drives, 1,449, 1,806 against 1,751, 1,921 with 8 in
  flight, and 4,822, 4,675 against 4,910, 5,268 with 32. On memory drives, 6,419, 7,754 against 6,849, 8,149 with 8, and 15,307, 14,558
  against 14,037, 14,271 with 32, its only loss.
- **One read barrier in flight** took HEAD from 69.0 to 65.9 µs. Never overtaking a round with records gave 64.2, but makes reads wait
  for drives.
- **A hash table of each memtable's keys.** GC searched the trees several times per record. The index, `memcmp` and B-trees fell from 8.2%
  to 4.4% of the main job's profile. The totals were 626, 607, 583 without and 639, 622, 639 with it, because that cluster's write
  amplification happened to be 2.95 against 2.66.

Under callgrind, a gateway executes about 110,000 instructions per append besides CRCs and SHA-256. The allocator has 9% of them, HTTP
parsing 7%, and moves of the response message 5%. They take 55 to 90 µs, so the processor mostly waits, and waits less the more requests
a loop iteration holds: shape B cost 360 to 420 µs with about 16 appends in flight, and 220 to 320 with 384.

With `random` deletion, GC's copies run at about 14 GB/s for the checksum and 22 GB/s for the copy. They are a third of the targets' CPU.

On the benchmark shape with 256 requests in flight, cc7d890 against e95416f, alternating. The latter also has the changes of
[read-path.md](read-path.md), and no profile-guided optimization.

| µs per append | cc7d890 | e95416f |
| --- | --- | --- |
| Random gateway | 434, 414, 377 | 382, 381, 380 |
| Owner | 387, 364, 327 | 329, 321, 305 |
| Main job | 939, 886, 741 | 826, 722, 738 |

## What remains

In the last profile of appends, copies out of sockets and their checks take 15%, wake-ups 10 to 15%, copies into drives
5% and CRCs 4%. The rest is spread over the TCP stack and our code, where the largest class (the index) has under 2%.
Our unverified explanation is cache and TLB misses: the payloads evict everything else, and the machine had no hardware
counters to confirm it ([later measurements](cache-misses.md)). Unlike the roofline, three quarters of the appends also cross a further connection.
