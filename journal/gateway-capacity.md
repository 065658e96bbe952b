# Each gateway gets load in proportion to its capacity

## Problem

On 48 gateways and 320 targets, the main job's closed loop reached 30,000 appends/s, with 153 failovers and 161 range changes in three minutes without a fault.
At any time about a tenth of the gateways had half of their CPU stolen, mostly for 20 to 40 s, and carried a third of what the others did. Healthy gateways were half used.

- **Two mechanisms treated a slow gateway.** `load_penalty` lowered its share in three steps, to a quarter. The starvation detector took all its ranges.
- **Neither knew the cause of a delay.** A healthy gateway with a saturated link has a heartbeat delay of 30 to 70 ms, and counted as starved. Its ranges then saturated the next one. That hit 23 gateways.
- **Refused attempts counted as load,** so a slow owner's load was mostly its clients' retries.

## Design

[capacity_estimator.cc](../src/controller/capacity_estimator.cc) keeps one number for each thread, its capacity, from which its share follows. The planner divides every load by that share.

| Part | Rule |
| --- | --- |
| Delay | The wait of the next write in the owner's queue, plus twice the heartbeat delay. A wait for free zones or [for targets](overload-after-a-restart.md) does not count, because it would follow the range |
| Saturation | For 1 s, the delay exceeds three times the median plus 50 ms. A change or a stall of the thread's ranges suspends the measurement |
| Capacity | The load that a saturated thread serves. If delayed threads have two thirds of its gateway's load, all its threads get their mean, since they share a link |
| Share | While it is saturated, enough below its capacity to end the backlog in a second, but at least half. Afterwards 85% of it. A busy thread above the mean keeps a full share, and is only unbalanced |
| Recovery | The capacity doubles in a minute, or in the time for which the thread has been slow, up to 5 minutes. Load returns only when another thread is overloaded |
| An owner that cannot close | If a thread with a reduced share does not close a range in 2 s, all its ranges fail over. Planned moves alone [left waits of 14 s](bugs/starved-gateway-keeps-ranges.md) |
| Settling | A thread that saturates above 90% of the highest recent mean load gets five rounds, and then one per minute. The count restarts if the total load rises by 10%, or no such thread is saturated for 15 s |

**Not built: a multiplicative decrease without a measured capacity.** In a closed loop some healthy gateway is always the slowest, so each would be halved in turn. A measured capacity also stops a hot key from moving back and forth.

## Results

`ClosedLoopTest` runs the real controller against a fluid model of the closed loop, which has no targets and no cost per change. These runs had 48 gateways of two threads, capacities within 5% of each other,
at most 270 ranges, and one seed. The figures are the rate as a share of the sum of the capacities, after the first 20 s, and the ranges changed in 160 s (180 s in the second row). About 60 of those changes divide the new bucket.

| Version | No slow gateway | Five at 30% | Five at 30%, each for 40 s |
| --- | --- | --- | --- |
| No rule for settling; a doubling time of 20 s | 96%; 8 per second | 95%; 8 per second | 84%; 6 per second |
| Settling, against the peak of a full share's load | 90%; 130 | 91%; 341 | 89%; 2,551 |
| The same with a doubling time of 60 s | 89%; 132 | 96%; 1,496 | 89%; 1,726 |
| Against the peak of the plain mean | 91%; 143 | 90%; 321 | 82%; 549 |
| That, and a share that only grows gradually (dropped) | 90%; 179 | 89%; 285 | 71%; 513 |
| That, and a share relative to the highest load since it fell (dropped) | 90%; 153 | 87%; 300 | 67%; 503 |
| **Final:** delayed sibling threads count toward a shared limit | Not run | 92%; 308 | 84%; 600 |

With equal shares, the last two columns would be 32%. That is calculated.

- **Settling costs about five points.** A real change pauses its ranges for 0.1 to 0.8 s and ends their segments early, which the model omits.
- **The first peak fed itself.** Reduced shares raise the load of a full share, so healthy threads seemed far below the peak, and were reduced in turn.
- **A doubling time of 20 s** returned load to a gateway that was still slow after 26 s, and gained nothing with slow periods of 40 s.
- **A share that stays low** was meant to keep ranges from returning to a slow gateway while a closed loop waits for it, and all loads are low. It also kept healthy gateways at half. The waits that prompted it were [hedges](hedges-on-busy-links.md).
- **A gateway with a stalled range or an unreachable target could not shed load,** because the model had only threads that may receive ranges. It now includes such a thread while it is saturated.
- Filling destinations to 1.08 times the mean instead of 1.04 made no clear difference.

### With real gateways and targets, in the simulator

Ten gateways of two threads have links of about 600 PUTs/s, and two of them 30% of that. The sum is 5,012. There are 48 targets and 1,304 clients. These links are less than half as fast as the machines'.
[uneven-capacity-experiments.patch](uneven-capacity-experiments.patch) has this load and the fluid one.

| One seed, after the first 20 s | PUTs/s | Failovers in the run | Longest wait |
| --- | --- | --- | --- |
| Before, with one queue for all messages of a link | 152 | 630 in 50 s | 44 s |
| With all changes here and to hedges, but the share that grows gradually; small messages overtake | 2,893 | 7 in 44 s | 18 s |

The rows differ in the link's model too. **The second is far below the fluid model, and does not settle.** A change on a saturated link takes 0.6 to 1.4 s, the slow gateways end without any range, and a thread that serves two thirds of
its link's rate can stay the bottleneck, because it counts as near the peak. Why it serves no more was not found. A range needs a reservation for each segment of 2 MiB, which is a suspect.

### Slow targets

Over a third of the machines' targets had over 30% of their CPU stolen for 16 s or more. Placement follows a target's drive latency and free zones, but not its link or its CPU. **A range stays on a slow triple until the segment is full,** unless a round
makes no progress for a hedge delay, or its owner saturates and the range is split. With zones of 256 MiB and two of 24 targets at 5%, a closed loop of 72 clients fell from 1,600 PUTs/s to 350 for the last 6 s of its run.
Only the choice of the relay now follows latency. Avoiding slow targets was not built: in the benchmark the data turns over in a minute at 85% full, so the others have no room for their share. At production's size they would.

## Limits

- If most threads are slow, so is the median, and none is saturated. A new controller measures again.
- A gateway of 0.3.0 reports no queue delay, so only its heartbeats count. The same holds for requests without a payload.
- An indivisible load of over 1,000 stays on a slow gateway, as before. So does one that the gateway still serves at nearly the others' rate.
