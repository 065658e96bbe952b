# Batching below saturation

## Problem

At 10,000 appends/s an append cost 975 µs, against 550 near the peak. Both [pacers](append-path.md) start only when processors are scarce, so each message woke a thread, and a round had one record.
A prototype with fixed intervals saved a third. But a fixed delay of 8 ms also divides the rate of every client that waits for its response by ten.

## Each change by itself

The benchmark's shape on an idle machine with 32 EPYC cores, with direct replication. A temporary build read switches from shared memory, so the variants alternated on one cluster, in phases of 2 s.
Each list has three clusters. The first row is the data path of 0.3.0. One phase had a write amplification of 4.2, and is in parentheses; the others had 2.1 to 2.7.

| At 10,000/s | µs per append | p50; p99, ms | HEAD's p50 | Context switches |
| --- | --- | --- | --- | --- |
| With the query of the time | 977, 925, 975 | 1.3; 7 | 0.8 | 6.9 |
| [Without it](time-in-replies.md) | (963), 767, 836 | 1.0; 6 | 0.8 | 5.8 |
| Rounds every 5 ms | 604, 581, 640 | 4.0; 9 | 4.9 | 4.3 |
| The same, but a read starts a round at once | 626, 600, 675 | 3.8; 8 | **0.9** | 4.4 |
| A gateway period of 2 ms alone | 536, 487, 551 | 8.6; 18 | 8.1 | 1.9 |
| Both | 515, 481, 553 | 9.0; 18 | 7.8 | 1.8 |
| **Both; a read starts a round, and suspends the period** | 512, 503, 558 | 7.5; 15 | 3.6 | 2.1 |
| Both, and a target period of 2 ms | 488, 464, 519 | 10.4; 20 | 10.5 | 1.5 |
| The same; a read starts a round | 481, 482, 535 | 10.1; 19 | 8.1 | 1.4 |
| The same; a read gets an empty round instead | 480, 466, 556 | 10.2; 19 | 7.9 | 1.4 |
| The same; a read only suspends the gateway's period | 519, 492, 547 | 8.1; 16 | 5.6 | 2.2 |
| The same; all loops poll at the same instants | 505, 494, 567 | 11.1; 20 | 11.8 | 1.5 |
| The same; targets poll half a period after gateways | 473, 474, 519 | 9.6; 18 | 10.4 | 1.5 |
| Rounds every 5 ms, and periods of 1 ms | 525, 546, 582 | 7.0; 13 | 6.1 | 2.4 |
| Rounds every 8 ms, and periods of 2 ms | 443, 440, 490 | 11.3; 21 | 9.9 | 1.4 |
| Rounds every 8 ms, and periods of 3 ms | 465, 417, 459 | 14.8; 28 | 15.2 | 1.0 |
| The same without the `poll` for a closed connection | 443, 433, 449 | 15.0; 28 | 15.1 | 1.0 |

| Near the peak | µs at 20,000/s | p99 | µs at 24,000/s | p99 |
| --- | --- | --- | --- | --- |
| With the query of the time | 663, 632, 662 | 31, 21, 22 | 612, 569, 577 | 44, 31, 30 |
| Without it; both pacers of 0.3.0 | 630, 617, 613 | 29, 20, 16 | 567, 537, 545 | 34, 26, 22 |
| Rounds every 5 ms | 623, 571, 583 | 36, 21, 18 | 579, 556, 554 | 36, 33, 32 |
| The same, but a read starts a round | 614, 586, 581 | 22, 17, 15 | 578, 562, 566 | 33, 25, 27 |
| Rounds every 5 ms, and no period | 617, 566, 572 | 28, 19, 17 | 597, 548, 548 | 51, 30, 28 |
| A period of 1 ms at gateways | 595, 537, 542 | 27, 18, 19 | 592, 541, 554 | 77, 24, 31 |
| Also at targets | 549, 542, 564 | 20, 19, 20 | 598, 546, 547 | 45, 23, 25 |
| 2 ms at gateways, and 1 ms at targets | 509, 515, 517 | 24, 23, 23 | 612, 538, 519 | 69, 33, 29 |

So the period shrinks as the rate grows, from 2.5 ms to 1 ms at 24,000/s, and a round follows every fourth period. Targets get no period: while reads keep gateways awake it saves under 2%, and it delays each read.
The `poll` stays, because its removal is within the noise. **Batching hardly raises the peak.** There, iterations last milliseconds anyway.

## When to batch

Ten thousand appends per second from 2 million vehicles, and from 8 clients in a closed loop, have the same rate and the same number in flight.

| Signal | Result |
| --- | --- |
| The rate, or the size of rounds | Not built. Any closed loop above the threshold would fall to it |
| The time since the trip's last append | Not built. It cannot control a loop's period, and a worker pool that serves many trips looks like vehicles |
| A connection's idle time, or the number of connections | Not built. A proxy's pool hides both |
| The requests in flight, in place of both old pacers | Not built. 64 clients of one key would get one write per round |
| **Try it, and continue if the rate stays** | Chosen: `BatchPacer` |

One thread's delay hardly changes the rate of a client that uses twelve, so all threads try at once: for 48 ms at every even second of Unix time. Clocks that differ by more than a few tens of milliseconds
make trials pass too easily, which costs closed loops throughput and affects nothing else. A thread tries only above 400 writes/s, and if its requests overlap, which a lone client's never do.

The unit test models twelve threads with unlimited capacity. Its closed loops showed four wrong designs:

| Design | Share of the rate without batching |
| --- | --- |
| Each thread backs off by itself after a failed trial | 0.14 with 32 clients. Trials no longer coincided, and each lowered the rate with which the next compared |
| A thread gives up once 24 writes are missing | 0.57 to 0.88. The last thread saw the rate recover, and continued. Each trial added one more |
| The same, with a test of the whole trial at its end | No better: the last thread is the one that had the most arrivals |
| 48 ms from each thread's first write of the slot | 0.87 with 8 clients. The others' trials delayed that write, so a thread could try alone afterwards |
| **All threads try for the same 48 ms** | 0.97 to 0.98 with 4 to 64 clients; 1.00 with one or two |

A real cluster showed another. The first tolerance suited Poisson arrivals, and batching was off for about 30% of an open loop, because the generator's connection pools and stalls make one thread's rate vary much more.

**The old pacers stay,** although one mechanism was the aim. They apply at once to any overload, also of reads, and they cannot slow down a hot key. A trial needs up to 2 s, and fails whenever the load is falling.

## Result

2de02592 against 0.3.0, in three alternating runs on an idle machine, with direct replication and without a new optimization profile. This includes the removed query, and the release's other changes.

| | 0.3.0 | With batching |
| --- | --- | --- |
| µs per append at 2,000/s, which is not batched | 1,345, 1,375, 1,282 | 1,136, 1,001, 1,033 |
| At 5,600/s | 1,170, 1,122, 1,067 | 724, 717, 675 |
| At 10,000/s | 1,017, 1,018, 1,024 | 550, 499, 535 |
| Peak appends/s | 15,703, 18,903, 17,712 | 21,020, 19,294, 21,538 |
| Appends/s of one client | 1,228, 1,215, 1,293 | 1,494, 1,817, 1,764 |
| Of eight clients | 7,294, 7,955, 7,792 | 9,770, 9,790, 9,266 |

Both targets are missed: 0.53 times the CPU instead of 0.5, and 1.19 times the peak instead of 1.5. Batching was not measured with relayed replication, nor were large reads beside batched writes.

## Reads end the period

A read still waited for the period twice, at its gateway and at the owner. At 10,000 appends/s a HEAD's median was 3.6 to 4.2 ms, against 1.5 in 0.3.0.

| Option | Assessment |
| --- | --- |
| No loop period, and only longer rounds | HEAD takes 0.9 ms, but an append costs 110 µs more (first table) |
| Wake for every event, and sleep again unless it starts a read | Not built. It keeps all wake-ups, about three per append |
| Tell a forwarded query from a write by the bytes that arrived | Not built. Every forwarded write would wake its owner |
| **Sleep on a second epoll set, which has only connections that may carry reads** | Chosen |

An HTTP connection joins that set with its first GET or HEAD, so a vehicle's never does. On a pooled connection the thread wakes, peeks at five bytes, and sleeps again unless they are a read's method or a short TLS record.
Queries are forwarded on the bulk lane, and an RPC connection leaves the set with its first payload. A response that waits for space in its socket also ends the period.
The first request of a new connection still waits for it.

Five alternating phases at 4,000/s on 8 server cores of a loaded machine: HEAD's median fell from 3.4 to 1.2 ms, and an append cost 588 µs instead of 572.
At 10,000/s on an idle machine, three or four alternating phases gave 1.7 instead of 4.0 ms, for 549 µs instead of 532.

**Reads are still slower than in 0.3.0.** In three alternating runs at that rate, HEAD's median was 1.5 ms against 0.8, and a trip's 4.9 against 4.3. A likely cause, which was not measured: the iteration that a read starts also serves the
writes that have collected, and its barrier shares their round.
[barrier-only-rounds.patch](barrier-only-rounds.patch) gives a read an empty round instead. It was built but not measured, for lack of an idle machine, and so was not kept. `is_read_request` still takes any short TLS record for a read; a wrong guess costs one wake-up, or one period for a request head of over 2 KiB.

Near saturation a round now follows every second period: see [peak-rate.md](peak-rate.md). Without `LoopPacer` the p99 there was 63 to 97 ms instead of 25 to 79, so all three pacers remain.

## What remains

One profile of a prototype with fixed intervals, on a loaded machine, as shares of the gateways' and targets' samples:

| Part | Share |
| --- | --- |
| Sends, with their TCP processing and wake-ups | 26% |
| Receives; their copies | 9%; 7% |
| Sleeps and `epoll_wait` | 5% |
| Checksums, and copies into drives | 9% |
| All other user code | 39% |
| The `poll` for a closed connection | 0.1% |

In a second profile, a gateway's largest separable parts were lookups of keys (2.9% of its samples), GC's scans (2.4%), MD5, signatures and the admission of writes (1.5% each), and read leases (0.8%). None was changed: together they
could not close the gap of the peak, and the loaded machine could not resolve any of them. Per append, a cluster with three gateway threads sent about 0.9 forwarded requests, 0.75 appends of rounds, 0.55 calls for zones and GC, and 0.25 reads.

We had expected index merges, checkpoints or GC to cause the tail near the peak. In a trace of 5 s at that moderate load, nearly all callbacks that took over 0.4 ms of CPU time were sends of a GET's batch, of up to 1.2 ms, and one other took 2.8 ms. So the likely cause
is queueing: at 24,000/s each gateway thread is about 70% busy, 24 loops share 16 cores, and an append waits for four iterations of gateways. A peak of 27,000/s at the same utilization needs about 470 µs per append, not 600.

## Costs

- While a thread batches, every write through it waits about 8 ms, not only those of vehicles. A workload of reads alone never starts it.
- A closed loop above 400 writes/s per thread loses 2 to 3% to trials. One whose rate falls by less than 38%, which takes about 100 clients in the benchmark's shape, is batched.
- If a closed loop replaces an open one at a similar rate, it is batched until the next pause, which is every 16 s.
