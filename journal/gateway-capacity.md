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
| Delay | The wait of the next write in the owner's queue, plus twice the heartbeat delay. A wait for free zones does not count, because it would follow the range |
| Saturation | For 1 s, the delay exceeds three times the median plus 50 ms. A change or a stall of the thread's ranges suspends the measurement |
| Capacity | The load that a saturated thread serves. If delayed threads have two thirds of its gateway's load, all its threads get their mean, since they share a link |
| Share | While it is saturated, enough below its capacity to end the backlog in a second, but at least half. It then grows with the capacity, to at most 85% of that. A busy thread above the mean keeps a full share, and is only unbalanced |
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
| **Against the peak of the plain mean** | 91%; 143 | 90%; 321 | 82%; 549 |

With equal shares, the last two columns would be 32%. That is calculated.

- **Settling costs about five points.** A real change pauses its ranges for 0.1 to 0.8 s and ends their segments early, which the model omits.
- **The first peak fed itself.** Reduced shares raise the load of a full share, so healthy threads seemed far below the peak, and were reduced in turn.
- **A doubling time of 20 s** returned load to a gateway that was still slow after 26 s, and gained nothing with slow periods of 40 s.
- Filling destinations to 1.08 times the mean instead of 1.04 made no clear difference.

## Limits

- If most threads are slow, so is the median, and none is saturated. A new controller measures again.
- A range on slow targets makes its owner look slow. The split that follows does give it other targets, but the thread's share stays low for a minute or two.
- A gateway of 0.3.0 reports no queue delay, so only its heartbeats count. The same holds for requests without a payload.
- An indivisible load of over 1,000 stays on a slow gateway, as before. So does one that the gateway still serves at nearly the others' rate.
