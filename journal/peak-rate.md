# What limits the peak

## Problem

[Batching](batching.md) cut the CPU per append at 10,000/s by 40%, but the peak stayed. [A regression of GC](leases-and-gc.md) explained a tenth. The suspects for the rest were the generator, GC's pacing, a hot range and the batching delay.

## Method

A temporary build counted long iterations, round latencies and the throttle's delays in shared memory, from which it also read its switches. A script sampled each thread's run time and its wait for a processor.
The machine had 32 EPYC cores and ran nothing else, but its host was at times contended.

## The cause

One search for the peak, in phases of 4 s:

| Appends/s | 10,000 | 17,600 | 19,700 | 20,900 | 22,100 |
| --- | --- | --- | --- | --- | --- |
| p50; p99, ms | 8.8; 19 | 7.0; 17 | 9.1; 24 | 11; 34 | 16; 61 |
| µs per append | 508 | 605 | 619 | 633 | 653 |
| Gateway threads, % busy: mean; maximum | 26; 28 | 56; 59 | 64; 66 | 69; 73 | 76; 80 |
| Their wait for a processor, % | 5 | 3 | 6 | 8 | 12 |
| Targets, % busy | 14 | 30 | 36 | 38 | 41 |
| The generator's busiest thread, % | 9 | 20 | 22 | 23 | 26 |
| Share of the gateways' work in iterations above 4 ms, % | 1 | 3 | 9 | 16 | 35 |
| A round, ms | 1.4 | 1.7 | 2.8 | 3.9 | 6.5 |
| The throttle's delays, in % of one thread's time | 0 | 0 | 0 | 0 | 15 |

**None of the suspects ends the peak.** The threads are balanced, the generator is idle, and the throttle starts only after the p99 has failed. At the peak, 12 of the 16 cores are busy, and an append queues in four iterations of gateways.

Batching cannot help there, because iterations are long anyway. An append even costs more than at 10,000/s. We suspect that the virtual processors share physical cores and caches, but could not confirm it.
So 1.5 times the peak needs about 440 µs per append at full load, instead of 620. Owner routing, at 507 µs, reaches 1.47 times.

The profile offers no such gain. Of a gateway's samples, the kernel has 52%, with 12% for wake-ups and context switches, and 7% for copies. Protobuf has 4.5%, CRCs 2.4%, and no class of ours over 1.6%.

## Attempts

Ten switches varied in a fractional factorial design, at 88% of the closed loop's rate: 48 phases of 0.9 s on each of three clusters. Each figure is one cluster's change in percent.
The host took much CPU time from the first two. The standard error of a change of the p99 is 13 to 24, so only the first two rows are results.

| Switch | p99 | p50 | CPU |
| --- | --- | --- | --- |
| GC at three times its rate for a given pressure | +49, +20, +75 | +6, −3, +61 | +3, +5, +9 |
| **A round every second period, not every fourth** | −19, −33, +3 | −29, −24, 0 | 0, −4, +1 |
| GC's moves start a round at once | −20, +14, −3 | −19, +10, −1 | −1, +3, −1 |
| Scheduler slices of 0.3 ms at gateways | +13, +10, +7 | +12, +6, −3 | 0, −2, 0 |
| At targets | −7, +4, −15 | −1, +6, 0 | 0, +1, +1 |
| `LoopPacer`'s period at most 0.5 ms | +8, −12, −3 | −1, −6, −13 | −1, +1, +3 |
| [Smoothed reads](smooth-reads.patch), from 5 ms of queueing | +13, −10, −6 | +12, −10, −7 | +5, +5, +3 |
| One read batch of 512 KiB at a time | −8, +8, +15 | +12, +11, +16 | 0, +5, +7 |
| Background steps get a tenth of an iteration, not a third | +7, −8, −16 | +11, −1, −12 | +2, −2, −1 |
| Rounds from 512 KiB are relayed | +12, +17, +11 | −8, +2, +24 | +2, +1, +3 |

The shorter rounds were kept, for short periods only. Applied to the trial too, they let a closed loop of 64 clients pass it, and lose 20% of its rate in the unit test's model.

Wrong guess: two adjacent phases without relayed GC copies had the best tails in two runs. Memory drives never relay those, so it was noise.

## Result

| Three alternating runs | 0.3.0 | 0.4.0 | Ratio of medians |
| --- | --- | --- | --- |
| After the fix of GC | 19,147; 16,845; 16,163 | 16,498; 19,998; 19,735 | 1.17 |
| Another machine; also shorter rounds, and the other changes up to then | 17,099; 18,288; 20,338 | 20,155; 18,724; 20,172 | 1.10 |
| There, with owner routing | | 25,561; 26,858; 27,261 | 1.47 |

**The shorter rounds show no gain in the searched peak.** At 20,100/s the median fell from about 9.5 to 6.5 ms, and the p99 from 25 to 18 and 22, but on different machines.

The search can understate the peak. Its first step is the closed loop's rate, which overloads the cluster, and its second is then an upper bound if it fails. In two runs it failed at 19,778/s and 21,185/s with a p99 of 35 and 30 ms,
although rates 5% lower had 15 and 18. A likely cause is GC's recovery from the overload. The method was not changed.

## Next steps

- A lower rate of GC for a given pressure, since a higher one is much worse. It leaves less room before the throttle.
- Filling the ends of GC's outputs with small records. By calculation that saves 0.1 of write amplification with zones of 4 MiB, and 0.3 with 1 MiB.

## A second look, on a Xeon

Profiles of 4 gateway threads and 6 targets at 85% full found no part worth a redesign. At 3,300 appends/s an append cost 306 µs in gateways, 177 in targets and 23 in etcd.

| Part | Share | Limit |
| --- | --- | --- |
| Targets: the copy into a memory drive, with its CRC | 28% of a target; 7.3 µs per chunk | A separate program needs 4.6 µs from the L2 cache, and 8.3 from memory. With AVX-512 and prefetches into L2 it needs 4.7 and 7.2, which is 1% of an append. Not kept |
| Gateways: `recv`, `splice`, `send` and `sendmsg` | 13, 11, 6 and 6% | Each byte is copied once on the way in, and only responses are copied on the way out |
| Gateways: CRCs | 3.4% | [Verifying replies at once](large-bodies.md#one-download) removes a third of that for reads |
| Gateways: planning, logging and applying a request; GC's scan; the signature | 12; 3; 2% | |
| TLS, in a closed loop: AES, the rest of OpenSSL, and its copies | 5.6, 8 and 4.6% of a gateway | Two of the four copies are inside OpenSSL's record layer. We estimate 1.5% for the other two |

Only 0.25% of the appends include a handshake, so handshakes do not set the p99 of `production`. Both rows peak when the gateways' threads are about two thirds busy, and TLS adds its whole cost to those threads.
