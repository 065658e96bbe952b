# The supply of zones on many small targets

## Problem

On [48 gateways and 320 targets](production-node-count.md) of 768 zones, the main job reached 28,600 appends/s at 85% fill and 45,000 at 70%. Write amplification (WA) was 5.3,
and more reservations of a zone failed than succeeded.

## Method

All three keep that cluster's ratio of threads to targets, and its 12 drives of 64 zones. None of the drivers was committed.

| Name | Set-up | Limit |
| --- | --- | --- |
| Processes | 14 gateway threads and 48 targets, or half of both. Zones of 256 KiB, chunks of 8 KiB, and 81% fill, which leaves the same garbage | Bound by CPU on a busy host. WA varies by 0.3 between runs, and more after a repartition |
| Simulator | The same nodes, a closed loop, `mixed` deletion, zones of 16 chunks, and up to 15 ms per message. No CPU cost and no small objects | Bound by round trips. A range fills 12 segments per second, and about 10 on the machines |
| Model | One range of 853 segments on nine triples, with chunks and small objects | No time, and no targets |

The processes reproduced it at once: WA 5.45 to 5.89, and 5,283 failed reservations for 4,968 successful ones.

## Where the 15% go

The processes dumped their segment tables every second. The second column applies that to zones of 2 MiB, where envelopes and headers cost less.

| Zones of a target's 768 | Processes, measured | 2 MiB at 85%, calculated |
| --- | --- | --- |
| Live payloads | 622 | 653 |
| Headers, envelopes, and the ends of zones | 61 | 16, of which 12 are ends |
| Superblocks, one per drive | 12 | 12 |
| Free, up to the data floor: one per drive, and three segments per range | 15 | 15 |
| Free above that floor | 8 | 8 |
| Open segments, running evacuations, and dead segments before their reset | 11 | 11 |
| Index | 5 | 2 |
| Standbys: about 57 per target, without zones | 0 | 0 |
| **Garbage that GC can choose from** | **34** | **51** |

The machines had 42 free zones instead of 23, which brings their garbage to about 32. So the processes match them in garbage and WA, but do not explain those free zones.
Two causes are likely: more ranges than threads, and [slow targets](#slow-targets). In the model, each further percent of the capacity as garbage lowers WA by about 15%.

## Changes

| Change | Its own gain | Its cost |
| --- | --- | --- |
| **A refused standby keeps its other reservations, and asks again** for 0.6 s. 63% of the refusals came from a drive at its floor, because a standby's drive is fixed long before its zone | Simulator: failed reservations fell from 2,700 to 280, root updates from 1,200 to 840, and writes that waited for a zone from 760 to 140 | The waiting reservations hold zones: 3 to 5% of WA and of the rate |
| **While writes wait, GC's unit of time is the duration of a copy,** not of a whole evacuation | Simulator: 2,530 to 3,630 appends/s. Processes, which have no idle CPU: 14,760 and 14,920 | WA rises from 3.6 to 4.4 in the simulator, and from 5.5 to 5.9 with processes |
| **A smaller survivor fills the end of an output** | Processes: ends and envelopes fell from 61 to 57 zones, and WA from 4.88 to 4.56 in one pair. Model: 2% for `mixed`, 8% for `random` | |
| **A group's scores may differ by a factor of 16,** not 5, so more survivors are sorted together | Model: 3.62 to 3.27, but only 2% if lifetimes vary by 10%. Simulator with 12 targets: 2%. Not resolved with processes | |
| **Many ranges take fewer assigned triples:** enough for eight per target, and from four to nine | Simulator with 35 ranges: WA 5.5 to 5.1, and 3,640 to 3,815 appends/s | None with 96 ranges or at production's size, where the count is unchanged |

**The wrong guess was that WA limits the rate.** In the simulator the pacing did. The throttle holds the pressure near 0.5, where GC's quadratic rate is a quarter of its maximum, and an evacuation takes three round trips.
Twice the evacuations per range changed nothing, because the limit of two was never reached. A constant factor on GC's rate shows the trade-off:

| Factor | 1 | 2 | 4 | 8, with four evacuations per range |
| --- | --- | --- | --- | --- |
| Appends/s | 2,415 | 3,590 | 4,641 | 5,282 |
| WA | 3.7 | 4.4 | 5.0 | 6.5 |

A constant would only raise WA where the drives are the limit, as in [the default cluster](gc-traffic.md). There the copy should be most of an evacuation, which keeps the factor near 1. That row was not rerun for this change.

## Slow targets

A run on 500 machines, with the first, third and fourth change, decayed to 36,800 appends/s at a WA of 7.2. Targets with stolen CPU time fell behind, and were soon the only ones with free zones.
Their zones counted as headroom, so GC ran at a quarter of its rate, no write was throttled, and all other targets sat at their floors. Allocations on the slow ones were hedged, and their substitutes made 30% of GC's bytes cross the network.

- A target's free zones count as headroom only up to its collect watermark, or 1.5 times those of the target at the 80th percentile. Clusters of under 15 targets are unchanged.
- GC's outputs and the refills of standbys wait eight hedge delays, or a second at most, before they suspect a target.
- GC skips a triple while a target that still replies awaits its probe.

The simulator had limited links, and a ninth of its targets had a third of the bandwidth. Each row is one run, of 45 s after the fill. The hedge delay there already grows with false suspicions.

| Variant | Appends/s | Most free zones on a target at the end |
| --- | --- | --- |
| None of the three | 790 | 89 |
| Without the first | 719 | 55 |
| Without the second | 808 | 122 |
| **All** | 888 | 82 |

Samples of 5 s vary by 20%, so these differences are weak evidence. Before the hedge delay grew, the three cut hedged allocations from 1,370 to 440 per sample, and GC's network share from 0.24 to 0.11.

## Other shapes

| Open loop | Before | After |
| --- | --- | --- |
| The benchmark's 12 threads and 12 targets of 1,024 zones, scaled like the processes; one build with and without the changes | WA 2.60, 2.93, 2.71 | 2.65, 2.45, 2.66 |
| The same, with the old version built with PGO and the new one with `-O1` | 2.57, 2.52 | 2.70, 2.64 |
| The same in the simulator, at two rates | 2.27; 2.42 | 2.24; 2.37 |
| 8+2 at 1.5 times the replicated capacity | 1.66, 1.66 | 1.65, 1.66 |
| `write_amplification_model` with production's geometry: `expiry`, `mixed`, `random` | 1.32, 2.42, 4.49, as published | 1.31, 2.35, 4.43 |

**With processes and 48 targets, WA did not fall:** 4.8 to 5.9 afterwards, against 5.45 to 5.89. The waiting reservations and the faster GC use the garbage that fuller outputs gain.

## Tried and rejected

| Attempt | Result |
| --- | --- |
| Postponing victims whose records are dying fast ([patch](death-rates.patch)). A trace showed GC copying chunks just before their expiry | 9% less WA in the model, and up to 6% less in the simulator with 48 targets. But 7% more with 12 targets, for an unknown reason. It was briefly merged |
| The true hazard of each object's age as a score | No better than the above in the model, so the score has little left to gain |
| No free zone per drive for its superblock; and a band of 8 zones instead of 14 | Garbage rose from 35 to 42 and 46 zones, but groups shrank from 5.8 outputs to 3.7 and 2.8. WA was 4.5 and 4.6, against 4.7 |
| One layer of disjoint triples for all ranges; six assigned triples with 14 ranges | WA within the noise. Live data per target spread from 30 zones to between 43 and 58 |
| A weaker preference for full targets; larger groups; no narrow group while another runs | Within the noise |
| At most 2 or 4 waiting standbys per range, not 16 | 3% less WA, and four to six times the failed reservations |

Two designs were not built. Choosing a standby's drive at its reservation would end most refusals, but recovery could then no longer take one healthy drive's answer as proof that the replica is empty.
Reserving zones before the root lists them needs a root update for every few segments.

## What stands in the way

- **Twelve drives of 64 zones.** Their superblocks and the zone that each keeps for its next one take 3.1% of the capacity, against 4.4% of garbage. Sharing a superblock's zone needs a new format. With 8,000 zones per drive the cost is 0.03%.
- **GC's free zones have two uses.** As garbage they lower WA, and as outputs they sort survivors. Moving ten zones either way changed WA by under 5%.
- **Each range costs about seven segments,** and divides GC's candidates. After the balancer had split 14 ranges into 26, WA was 6.8 instead of 4.8. A limit of one range per thread served 15% less with slow gateways, so there is none.
- **A trip's chunks are spread over all triples,** so its deletion leaves a little garbage in many segments. In the model, one open log segment per triple, chosen by the key, lowers WA from 4.2 to 3.1 for `mixed`, and from 6.8 to 3.9 for `random`.
  But every append would wait for the slowest of 27 targets instead of six, and rounds would be smaller. A zone of 1 GiB already holds 19 chunks of each trip.
