# The append path: event loop, RPC, log rounds and targets

## Problem

The aim was twice the main job's peak rate at 0.55 times the CPU per append. A prototype had suggested that pinning, timed rounds and a
loop period would save a quarter, and that the rest lay in messages. **Measured singly, the changes here add up to about a tenth. The
whole version, which also gained zone reservations, fencing and fair admission, was not faster:** in three alternating runs on Zen 3, before the
optimization profile was retrained, its median peak was 18,164/s at 714 µs against 0.1.0's 19,356/s at 718 µs.

## Method

The hosts' noise was the main obstacle. Phases of 1.2 s with identical settings differed by 25%, and one benchmark machine lost a
quarter of its CPU time to other virtual machines. Write amplification also drifts upwards for a minute, which once made a longer run look
like a regression.

What worked was a randomized trial. A temporary build read its switches from shared memory, and a script drew all of them
independently every 140 ms. It then regressed the change in log(CPU per append) between consecutive intervals on the change in the
switches and in GC's work. One minute resolves about 20 switches with a standard error of 0.5 to 0.7%. It cannot see slow effects,
such as those on write amplification, or the tail latency.

Both columns are one closed loop of the main job on 4 gateways of 3 threads and 12 memory targets. Zen 3 had 16 server cores at
85% fill. Zen 5 had 7 at 78%, and no profile-guided optimization.

## Each change by itself

| Change | CPU, Zen 3 | Zen 5 | Kept | With real NICs and drives |
| --- | --- | --- | --- | --- |
| RPC handlers and drive reads start at once, not from the ready queue | −2.1% | −1.1% | Yes | Should hold: the payload is still cached |
| Rounds of up to 1 MiB and 6 ms, not 256 KiB and 3 ms | −2.1% | 0.0% | With 5 ms | Only above about 1,000 appends/s per range |
| No separate segments for young and old trips while rounds are shared | −2.0% | −1.8% | Yes | The same |
| Receipts for zero-copy replies wait 200 ms, not 20 | −0.2% | −0.8% | Yes | Holds, without cluster TLS |
| Seals wait for another request's write | −0.1% | +0.9% | No | |
| Allocations and resets wait 4 ms; forwarded requests 3 ms | +0.4%; 0.0% | −0.3%; +0.1% | No | |
| Reads share the append connection | −0.1% | −1.3% | No | They would delay appends |
| `SCHED_BATCH` | +0.2% | −2.7% | No, see below | |
| Receive blocks of 1 MiB; GC batches of 1 MiB | +0.7%; +0.6% | −0.2%; +0.4% | No | |
| AVX2 stores into memory drives | −0.3% | −0.6% | No | |
| `TCP_QUICKACK` off; copying batches under 140 KB | | +0.1%; +1.6% | No | |
| Our AVX-512 CRC32C loop, against ISA-L | | −0.6% | Deleted | |
| `src/allocator.cc`, against mimalloc alone | | −5.8% | Yes | Holds |
| A bound: GC verifies no payload | −4.7% | −2.1% | No | |

The last row bounds a fused checksum and copy. In a microbenchmark, fusing them in blocks of 4 KiB with ISA-L took 12.2 µs per record
against 10.9, so it was not built. Not measured singly: unsorted timeouts in three magnitudes, prefetched envelopes, a round's records
serialized once, and fewer coroutine frames per handler.

Longer rounds lowered the closed loop's rate by 1.6%. With 10 ms, a third of the writes waited for space at 17,000/s, probably because
GC's steps also wait for rounds.

## The loop period

Closed loops showed no gain from a period, nor from three kinds of pinning (600 to 740 µs for all, with the lowest rates when every
loop was pinned). At saturation an iteration already lasts about 2 ms, and a thread's messages spread over 33 connections. So a fixed
period was added in "Try a minimum period for event loop iterations" and removed in "Remove the event loop's period".

That was the wrong test, because the peak is defined by an open loop's tail. At 19,000/s on Zen 3, in seven alternating phases:

| | µs per append | Run queue wait per append | p50 | p99 of each phase, ms |
| --- | --- | --- | --- | --- |
| No period | 721 | 249 µs | 18.3 ms | 38, 39, 65, 105, 62, 150, 47 |
| 1.2 ms | 681 | 91 µs | 11.8 ms | 22, 22, 29, 35, 25, 49, 27 |

Further below the peak a fixed period doubled the median. `LoopPacer` therefore derives it from the thread's run queue delay, and only
for a busy thread. With a core per loop it stays at 0, so production gains from it only where loops share cores.
The adaptive version's gain is unconfirmed. In its one comparison, with 6 threads and 6 targets on 7 cores, it left the median at low load
unchanged (0.96 against 0.95 ms). At high load that cluster waited for GC with or without it, and discarded most of its standby segments unused.

`SCHED_BATCH` was the default from "Run gateways and targets under SCHED_BATCH, and prefetch record envelopes" until "Return to the default
scheduling policy". Beside running compilers, a lone client fell from 930-1,330 appends/s to 130-300, because no wake-up preempts.
There the pacer cost that client up to a third, and 7% in the median of three runs. Deferred seals were added in "Pack log rounds, and run
RPC handlers inside the read loop" and removed in "Send seals at once again".

## Packed rounds

With 4 KiB blocks, each log record was padded to 68 KiB. A round is now one packed run. Write amplification is 2.64 at 16,000/s and 2.81 in
a closed loop, against 3.59 in 0.1.0's published closed loop. A round of one record, as at production's load per range, gains nothing.

- Repair copies in runs of eight, so a longer round must leave room for their padding: `PackedRunFootprint`.
- A packed run is written one append at a time. On simulated drives with 100 ms of latency, recovery's rewrite then never finished
  within its fixed second. The timeout now doubles.

## Deadlines

A request carries its send time and remaining timeout. The server takes the connection's fastest frame as the clock offset, so it also
sees the time spent in socket buffers. A timeout counted from the server's read would miss that, and absolute deadlines would need
synchronized clocks.

## What remains

Per append, the servers now make 4.8 sends (5.7 before), 0.75 context switches and 390 allocations. One send costs about 5% of the total.
A profile on Zen 5, as shares:

| Part | Share |
| --- | --- |
| TCP, epoll and wake-ups | 35% |
| Socket copies | 8% |
| Checksums, hashes and drive copies | 11% |
| Protobuf | 6% |
| RPC, the event loop, buffers and allocation | 9% |
| All other gateway and target code, of which no function exceeds 1.1% | 25% |
| etcd and the controller | 6% |

Fixed-layout append messages and pooled requests were not built: all protobuf and RPC code together is 15%, and log rounds are a quarter
of the calls to targets. Even with no user code but checksums and copies, 60% would remain.

With 16 gateways and 96 targets, both versions cost about 1,800 µs at 8,000/s. Each target has only 128 zones there, so write
amplification is 6.2, and longer rounds or a period changed nothing.
