# Cache misses and batch sizes

## Problem

The main job cost 785 µs per append, and an append alone 365. GC explained about 100 of the difference, so we suspected that
reads and small objects wasted the other 300. That was wrong. Earlier work had also [blamed](hot-path.md) cache and TLB misses for
the flat profile, without evidence. This virtual machine (AMD EPYC, Zen 5, Linux 7.3) has neither hardware counters nor kprobes.

## Method

Three clusters, one per variant, ran at the same time on 11 otherwise idle cores, while compilers loaded the host's other cores.
Each had 4 gateways of one thread, 6 memory targets and 64 appends in flight. Builds had no PGO unless stated. A figure is µs of
server CPU per append, as the mean of four phases of 3 s. Two figures are two runs, in opposite order. That resolves about 2%.

For changes in user space, the ratio of user to kernel samples in `perf` is steadier than the total, because noise affects both.

## What the main job adds

At 30% full and a fixed 4,000 appends/s, which is half of the closed loop's rate:

| Workload | µs per append | Added |
| --- | --- | --- |
| Appends and trip deletes | 612 | |
| With small objects, HEADs and LISTs | 671 | 59 |
| With trip reads | 770 | 99 |

The same appends cost 370 to 430 µs at saturation. So an append has no fixed cost: the other work halves the append rate of each
thread, and fewer appends then share a round, a packet and a wake-up.

In the main job an append comes with 1.6 AppendRecords calls, 1.0 forwarded requests, 0.19 ReadExtents and 0.53 other calls to
targets. etcd takes 2% of the CPU, GC's lookups in the index 2%, and its scans of the segment table 0.5%. TCP sends one pure ACK
per large message, and no connection that we sampled was limited by its window.

## What a miss costs

A microbenchmark followed 1,000 dependent pointers, each on its own page, after it had read other memory. In ns per load:

| Bytes read in between | 4 KiB pages | Huge pages |
| --- | --- | --- |
| None | 6.5 | 6.1 |
| 2 MiB | 40 | 9.7 |
| 64 MiB | 486 | 226 |

Another ran a chain of 1,000 jumps and one of 1,000 loads, in huge pages. Median ns per step:

| Before the chain | Jump | Load |
| --- | --- | --- |
| Nothing, or a system call | 1.4 | 5.4 |
| An exit to the hypervisor (`cpuid`) | 2.1 | 5.6 |
| A sleep of 0.1 ms | 1.7 | 8.3 |
| A sleep of 1 ms | 22 | 21 |
| A migration to another core | 24 | 28 |
| Reading 48 MiB | 45 | 165 |

We had guessed that exits flush the branch predictor. They do not, but sleeps, migrations and payloads make code and data 4 to 30
times slower. The main job has 2.7 context switches and 0.55 migrations per append, and its copies pass 48 MiB within the
lifetime of one request. That supports the earlier explanation, though only counters could apportion the time.

## Kept

| Change | Workload | Without | With | Samples per 100 in the kernel |
| --- | --- | --- | --- | --- |
| 64 MiB of heap per thread in huge pages | Appends | 420, 452 | 414, 429 | Gateway code: 61.5, 62.3 to 56.6, 58.5 |
| Non-temporal stores into memory drives | Appends | 385, 398 | 372, 391 | Copies: 7.8, 8.3 to 7.6, 7.5 |
| | Main job | 802 | 795 | 13.2 to 12.7 |
| CRC32C with software prefetch | Main job | | | Targets' CRCs: 13.9 to 11.9 |
| All three | Main job at 3,700/s | 908 | 863 | |

- **The heap** had been [dropped](hot-path.md) because freed index memory would stay resident. An arena of fixed size bounds
  that, so a gateway with a large index gains less. The arena is not prefaulted: a target needs only a few MiB of it, and resident
  memory would no longer show what connections cost.
- **Non-temporal stores** took a copy of 64 KiB from 3.4 to 4.1 µs down to 2.3 in isolation, with 16- or 64-byte vectors. The gain in the
  cluster is at the limit of resolution, and an earlier trial saw none.
- **CRC32C** of 64 KiB that is in no cache took 5.6 to 6.4 µs in ISA-L. Our loop took 9 to 11 without prefetch, and 5.1, 4.7 and
  4.2 at distances of 2, 4 and 8 KiB. In cache both take 1.4. Its gain, about 0.8% of the main job, shows only in the samples.
- A mutation of a missing key searched the index twice, and now does so once. That was not measured.

## Result

666a3f3 without and with only these changes, with PGO, in three alternating runs of
`bench/compare closed-loop appends --server-cores 8 --drive-mib 768 --duration 2`. R was 132 to 149 µs. The host's noise exceeds
the gain, so these runs do not confirm it, and all three targets are still missed.

| µs per append | Before | After | Median in R |
| --- | --- | --- | --- |
| Main job | 635, 601, 678 | 598, 668, 628 | 4.61 to 4.45 |
| Its write amplification | 2.70, 2.60, 2.74 | 2.75, 2.73, 3.08 | |
| Appends, random gateway | 289, 271, 378 | 259, 291, 263 | 2.06 to 1.91 |
| Appends, owner | 254, 229, 259 | 254, 254, 240 | 1.75 to 1.86 |

## What remains

One profile of each closed loop after the changes, on 10 cores, with 4 gateways of 2 threads and 8 targets. The roofline used
CUBIC. Figures are shares of `perf` samples, scaled to that run's µs per append, which include the profiler's cost.

| Part | Roofline | Appends, random gateway | Main job (WA 2.56) |
| --- | --- | --- | --- |
| TCP and other kernel code | 76 | 114 | 163 |
| Copies out of sockets | 30 | 65 | 75 |
| Copies and page references into sockets | 7 | 11 | 33 |
| Wake-ups, context switches, epoll | 23 | 40 | 56 |
| Checksums and hashes | | 19 | 60 |
| Copies into memory drives | | 16 | 44 |
| The index, GC's planning, write admission | | 6 | 40 |
| Other gateway code; all of the roofline's | 6 | 97 | 154 |
| Other target code | | 31 | 82 |
| etcd | | 9 | 14 |
| Total | 142 | 408 | 720 |

For appends, the kernel is 56% of the cost. In the runs without a profiler that share is 1.07 R, and checksums, drive copies and
etcd add 0.21 R. The target of 1.5 R would therefore need our remaining code, 0.63 R, to shrink by two thirds. Its largest function
has about 1% of the samples.
## Tried and dropped

None of these prototypes was committed.

| Variant | Workload | Reference | Variant |
| --- | --- | --- | --- |
| Code in huge pages of the page cache, shared by the processes | Appends | 414, 429 | 420, 433 |
| Prefetch of the 2,500 most sampled cache lines of code at every loop iteration | Appends | 368, 379 | 370, 382 |
| Prefetch of 768 and 1,280 bytes of a coroutine's frame when it resumes | Appends | 368, 379 | 365, 372 |
| Prefetch of 2 KiB of its code (busy cores, 2,000/s) | Appends | 586 | 586 |
| Static protobuf and libstdc++ (the same) | Appends | 625 | 630 |
| HTTP responses written together at the end of an iteration (PGO, five clusters) | Appends | 347 | 349 |
| No second epoll set for RPC sockets (8,000/s; closed loop) | Appends | 388, 395 | 388, 388 |
| A receive block restarts at its first byte once it is unreferenced | Appends | 372, 391 | 378, 389 |
| Read batches of 4 MiB, and 4 MiB of unsent bytes per client | `fleet`, 30% full | 588 | 597 |
| Young and old trips prefer one triple, so that their rounds share packets | Main job | 795 | 792 |
| Rounds of up to 6 ms and 768 KiB instead of 3 ms and 256 KiB | Appends at 8,000/s | 388 | 365 |
| | Appends, closed loop | 395 | 383 |
| | Main job at 3,700/s | 863 | 834 |

Longer rounds do save CPU. But the median latency at 8,000/s rose from 12 to 20 ms, and the closed loop fell from 7,390 to 6,920
appends/s. Code in huge pages looked like a gain of 3 to 9% in three runs with more noise, before the two above. Frame prefetch
lowered the samples in gateway code by 4% in three runs, which is 1% of the total.
