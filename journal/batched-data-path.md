# The batched data path as a whole

## Problem

[Tuning](append-path.md) had left the main job's peak at 0.99 times 0.1.0's. Each part of the user code had looked too small to rebuild.
This time all of them were rebuilt: RPC, [the gateway](gateway-batches.md), [the target](target-batches.md), the supply of standbys, and GC's pacing.

## Where the time goes

One `perf` profile of a closed loop each, on the same 16 cores of a Zen 5 machine, scaled to that run's µs per append. The prototype does only the main job's
mandatory work in the same process layout: it has no real index, zone management or failure handling. "Before" had drives of 768 MiB, and so more GC.

| Part | Before | After | Prototype |
| --- | --- | --- | --- |
| TCP, wake-ups and epoll | 150 | 120 | 98 |
| Socket copies and page references | 82 | 83 | 61 |
| Checksums and copies in user space | 83 | 53 | 35 |
| RPC, the event loop, buffers and allocation | 33 | 17 | 2 |
| Protobuf | 23 | 8 | 0 |
| S3, the log, the index, GC and zones | 126 | 68 | 10 |
| etcd | 23 | 6 | 0 |
| **Total** | **520** | **355** | **206** |
| Appends/s; write amplification | 23,000; 2.9 | 39,000; 2.3 | 47,000; 2.3 |

Of the remaining gap of 149 µs, 81 are code that the prototype lacks or simplifies. No function of it exceeds 4 µs. The kernel has 44: the prototype pins its threads,
which saves it 17 µs and lowers its rate by a tenth, and its zone calls share other messages. Its copies probably hit the cache more, because its drives are a twelfth of the size.

## RPC and streams

| Change | Removed from each call |
| --- | --- |
| The caller owns the call's state, and awaits it or sets a callback | Two or three coroutine frames, and a copy of the address |
| A header is a slice of the receive block, and a message may have a fixed layout | A string, and two protobuf passes in each direction |
| A handler may return its reply, or keep a responder | Three frames |
| A read is an awaiter that retries from a callback. Frames without payloads are written at once | Up to four frames, and a buffer |
| A chain holds its only buffer inline | One allocation per chain |

These were not timed singly. They should hold with real NICs and drives.

## What did not help

All on Zen 5 with 16 server cores and no PGO. A cache line takes 240 ns between most pairs of these cores.

**One thread of three owns a gateway's ranges, and the other two serve HTTP.** Forwarded requests then share sends: 0.58 per request, not 0.82.
At 60% full the gateway's cost fell only from 255-266 to 247-257 µs, so we did not build the policy. The trial did show that a range
stopped at 5,500 appends/s, with its thread 60% busy, because it waited for standbys.

**Scheduling.** One cluster at 84% full and 31,000 appends/s switched variants every 1.2 s, five times each, in random order. The host ran out
of memory during a few phases, so these are medians.

| Variant | µs per append | p50, ms | p99, ms |
| --- | --- | --- | --- |
| **Defaults** | 360 | 9.0 | 21 |
| No loop period | 378 | 9.5 | 32 |
| A fixed period of 1.2 ms; of 2 ms | 425; 366 | 16; 16 | 45; 72 |
| 2.5 ms for gateways and 1 ms for targets | 377 | 16 | 44 |
| `SCHED_BATCH` | 366 | 9.3 | 21 |
| Time slices of 0.3 ms for targets; for gateways | 366; 374 | 9.9; 9.7 | 24; 26 |
| Gateway threads pinned | 365 | 9.9 | 23 |
| Rounds of at most 3 ms; 8 ms | 377; 374 | 9.2; 10 | 25; 22 |
| Receive blocks of 1 MiB | 393 | 11 | 31 |

At 34,000/s the adaptive period matters more: p99 was 44 ms with it and 236 ms without. Limiting a stream to 256 KiB per iteration changed
nothing (44 ms), so large GETs are not what makes iterations long. There, an append took a median of 10.8 ms inside the gateways:
1.7 ms until its round was sent, 4.8 ms for the round, and the rest for the two forwarding hops. Gateway iterations had a p99 of 5.6 ms.

| Not built | Reason |
| --- | --- |
| One forwarding connection per pair of processes | It would save about 0.6 sends or 9 µs, and add two hand-offs between threads |
| Unix sockets between nodes on one host | It would speed up only the benchmark |
| Spliced GET responses | Nothing shows when a client has read the pages, so a reused buffer could leak to it |
| One log for all of a thread's ranges | The benchmark shape has one range per thread. At production's 100 appends/s per range it would share rounds, but every recovery would have to seal and filter a shared log |
