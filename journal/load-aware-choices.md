# Choosing targets by their observed load

## Problem

On [separate machines](production-node-count.md), targets differed in speed by a factor of two, and a few lost half of their processor time. A gateway thread chose a replica by its own bytes in flight.
Among hundreds of targets those are nearly always 0, so the choice was random, and a slow target got its full share.

## Reads

The simulator had targets with rates spread evenly over a factor of two, every tenth of them at half of its rate, and other ones after 6 s. Gateways had links of 290 MB/s, and 50 readers each of trips of 9 MB.
The figures are shares of the gateways' links in the last 3 or 4 s of each period, with one seed. In both shapes the targets together had 1.2 to 1.35 times that capacity, and unequal amounts of data.

| | 16 gateways, 84 targets | 32 gateways, 168 targets |
| --- | --- | --- |
| Before | 0.82, 0.86, with 3 exclusions | 0.62, 0.54, with 3 exclusions |
| Choice by slowdown, and barriers' own hedge delay | 0.98, 0.98 | 0.57, 0.44, with 4 exclusions |
| **And no early hedge among slow replicas** | 0.99, 0.99 | 0.83, 0.83, without exclusions |
| The hedge delay follows the target's own slowdown instead; a weight exponent of 5 or 6 instead of 3 | 0.98, 0.99 | 0.85, 0.87 |

- **`TargetLoadModel`** averages the logarithm of each target's latency, relative to the thread's calls of that size. A replica's weight is its slowdown to the power of -5. An estimate decays in 10 s, so that an avoided target is measured again.
- **Hedges kept triples overloaded.** Once all three replicas of some data were late, each read went to all three, which tripled their load. The hedge delay now scales with the slowdown of the segment's fastest replica.
  With the target's own slowdown, a slow data member of a coded segment would never be hedged, so the last row's variant was not kept, apart from its exponent.
- **Barriers never raised the log's hedge delay,** because only rounds with records were measured. Under reads alone, 24 gateways hedged 140 to 570 barriers per second, and each suspected healthy targets. With an average of their own, 1 or 2 remain. That did not raise the rate by itself.

**Wrong guess:** a budget of hedged bytes, as coded reads have. It gave 0.83 and 0.59 against 0.77 and 0.79 without any change, on 24 gateways and 128 targets. Two overloaded triples need less than a tenth of a thread's bytes.

On 500 machines, 128 gateways then served 37.7 GB/s, where bare TCP had 36.7. The earlier code did not run there. Three of 241 targets were excluded at times. The one with five of those eight exclusions had 266 s of stolen processor time, against a few seconds on a usual one.

## Writes

The simulator had 48 such targets of at most 70 MB/s, and a closed loop of 950 PUTs of 64 KiB to uniformly random keys, with owner routing, relays and zones of 2 MiB.
A payload passes targets' links five times, so their sum allows 481 MB/s. The controller was paused, because its balancer otherwise moved several ranges per second. Each cell has three seeds, in MB/s.
[load-aware-choices.patch](load-aware-choices.patch) has the scenarios and most variants.

| Each by itself, unless it says "and" | 15 ranges | 40 ranges |
| --- | --- | --- |
| Before | 169, 184, 172 | 265, 270, 248 |
| The standby with the lowest slowdown is next | 162, 171, 181 | |
| The standby with the shortest queues, read from the simulator itself | 158, 177, 160 | |
| The relay rotates with each round | 187, 166, 161 | |
| Each round's relay is chosen by pending bytes and slowdown | 183, 205, 207 | 265, 236, 232 |
| **While rounds take over 25 ms, each goes to the open segment with the fewest pending bytes** | 222, 225, 229 | 320, 335, 315 |
| That, and such a log opens up to three segments | 222, 218, 226 | 340, 344, 337 |
| Two more segments are always open, and each round chooses among all | 243, 239, 237 | |
| That, and the relay's choice, 12 pending rounds instead of 4, and a write window that allows 500 ms of queueing | 268, 277, 308 | |

**The wrong guess was that slow targets, or ranges that meet on one target, cause the loss.** Equal targets of the same total rate served only 2 to 14% more, and even perfect knowledge of the queues did not help the choice of a standby.
A range used one triple at a time, whose relay passes each byte three times, while its next segments were already open and idle. The kept rule opens no segment, so it costs no zone. Placement therefore still ignores load.

**What stands in the way.** The rate is 47 to 67% of the links' sum, and the p99 is still about 1 s.

- A range commits in order, so its slowest triple delays all its writes, and a closed loop's requests collect at the slowest range. That thread's write window then shrinks, as if its own link were full. The last row shows what a larger one gains; it would lengthen the queue on a gateway's link, where probes and heartbeats wait.
- With large zones only one segment is open, so the rule does nothing, and a range stays on a slow triple until a hedge moves it. With zones of 256 MiB the rate was 178, 182, 150. Opening a second segment gave 162, 225, 159, and a third 198, 187, 221. That is not worth zones, since production's links are sized for a tenth of this utilization.
- The simulator charges a message to both links one after the other, which overstates latency.

## False suspicions at 85% full

On 500 machines, the main job's closed loop fell from 96,000 to 30,000 appends/s within a minute, without a fault. Each gateway hedged 45 allocations per second, and each hedge suspected a saturated target.
Standbys and GC's outputs then went to other triples, GC's share over the network doubled, and the links became fuller still. The delay of an allocation was four times the *mean* round trip, to which the abandoned calls did not even contribute.

Beyond the first four, each suspicion that the first probe refutes now raises the thread's delay for allocations and reservations by a factor of 1.4, up to 1 s, and that decays in 10 s. The cost: while targets are saturated, an allocation on a dead one is hedged that much later. The delay of log rounds is unchanged.
The first version tolerated none, and `TargetFailureWaitTest` then had a wait of 260 ms against its limit of 200.

The simulator had 8 gateways and 48 targets of 768 zones, 85% full, under a closed loop of appends and deletes. The slow targets changed every 12 s. Each pair of runs forked from one state, and the figures are of the last 30 s.

| Targets' links, in chunks/s | Appends/s before; after | Suspicions | Exclusions |
| --- | --- | --- | --- |
| All 450 | 1,193; 1,731 | 3,009; 286 | 1; 0 |
| 450, and 15% of them half of that | 625, falling; 1,197 | 3,822; 403 | 25; 4 |
| 900, and 8% of them a third | 992, falling to 0; 1,726, **falling to 1,000** | 7,778; 818 | 6; 16 |

Those runs had the first version, and none of [the changes to GC](zone-supply.md) of the same time. With both, the last row's shape gave these rates in the last 21 s, for three sequences of slow targets:

| | Appends/s |
| --- | --- |
| The changes to GC alone | 1,879, 2,049 |
| **And the longer delay** | 2,224, 2,299, 1,717 |
| And a target that answers twice as slowly as the others has no surplus of free zones: [slow-target-surplus.patch](slow-target-surplus.patch) | 2,095, 2,565, 1,768 |

The patch was not kept, because its gain is within the noise. It also limits the surplus to the mean, while assigned triples compare it with the median: in a unit test, an empty slow target still got 3.7 times its share.
A limit 0.5% below the mean gained nothing in two runs.

**What stands in the way.** At 85% full, every target must take its share of the data. One that cannot becomes the emptiest, so placement favours it, and its link overloads until it is excluded. The others are then fuller, and GC copies more.
This shape serves about 2,800 appends/s in its first seconds. Throttling writes to the slowest target's rate was not tried.

Also open: on a gateway's link of 9 MB/s, resent rounds can exceed the longest hedge delay of 1 s, and are then resent again. [Some seeds of `SlowGatewayTest`'s first form](fault-test-review.md#slowgatewaytest) collapse so.
