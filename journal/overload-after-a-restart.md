# A range moves only if another owner could do better

## Problem

On 48 gateways and 320 small targets at 85% full, a restart of all gateways [left the cluster at a third of its load](production-node-count.md#open-an-overload-that-sustains-itself), with 522 reassignments of stalled ranges and 910 range changes.
At 70% the same restart caused a wait of 11 s. The guess was a loop: a range that waits for a zone counts as stalled, and its reassignment needs more zones.

**That guess was mostly wrong. The reassignments are a symptom, and cost about a tenth of the rate.** In the simulator, a cluster with slow targets stayed far below its load without any reassignment.
On 128 gateways and 241 targets, the rate had fallen from 96,000 to 54,000 appends/s while there were two failovers in 15 s. The cause there was in the data path, which favored slow targets because only they had free zones.
The controller did make four mistakes, and each added to the overload.

## The model

[overload-model.patch](overload-model.patch) runs the real nodes in the simulator at 80 to 85% fill. Trips are appended and deleted under an open loop that keeps its backlog, and a forked process runs each scenario from the same aged state.
The *small* shape has 8 gateways and 48 targets of 768 zones, and the *large* one 24 gateways and 128 targets of 256 zones. A zone holds 15 chunks. The limits of the links and processors are not calibrated, so only comparisons count.

- Without limits on the gateways, the restart did no lasting harm in either shape.
- My first limits collapsed every build to no writes. Probes had kept their size while chunks had shrunk eightfold.
- The large shape with links of 400 and 300 chunks/s, a tenth of them three times slower, gave the machines' messages. That is below the offered load even without the restart, so it shows the controller's reaction to an overload, and no recovery.

## Changes

| Mistake | Change | Result, one run per figure |
| --- | --- | --- |
| After an outage, the others were awaited for a time that shrank as gateways returned. The first half then got all ranges, by count and the busiest first. Moving them off saturated gateways took 1 to 3 s each | While a further gateway returns at least once a second, and for up to 5 s, a thread gets at most its share of the ranges **and of the load** | Small shape, gateways limited by CPU, starts within 3 s: longest wait 18.1 s before, 9.9 s after. With limited links and slow machines: 31.6, 30.1 and 28.6 s before, and 12.6, 17.8 and 25.3 s after. The next row was included, but no range stalled in the first pair |
| Refused reservations counted as a stall, unless the gateway saw no free zone in any three failure domains. Among 320 targets it always sees some | The owner reports `awaits_zones`, which replaces `awaits_index`. That time is neither a stall nor a saturation | Large shape: 18 such reassignments in 30 s before, none after. The rate did not change |
| One target with late probes cut the stall timeout from 7 s to 1 s. Under load a large cluster always has one, and the new owner meets it too | A serving range tolerates one such target per 32 nodes. A recovery tolerates none | Large shape: 23 and 23 reassignments for "no three targets have stored" before, none after. 282 and 314 appends/s before, 336 and 330 after. That build tolerated any number |
| A queue that waited for slow targets counted as a saturated gateway | The queue's delay counts only if the thread uses 60% of a core, or its heartbeat delay is 20 ms | Of 1,411 saturations on the 128 gateways, 1,383 had a heartbeat delay below 20 ms. With saturated gateway links, 6 of 9 had over 50 ms. **The gain is not measured:** the model had no such saturation |

Two smaller changes:

- **An owner that is too slow to close a range is avoided like one whose range stalled.** It had received another range 12 ms later, because all clients were waiting for it, so the others' loads looked small.
  Over 16 seeds of a stricter `SlowGatewayTest`, the median rate rose from 6.0 to 6.3 times the slow gateway's, where 9 is ideal. The three worst were 0.2, 0.9 and 1.7, and are **0.9, 2.2 and 2.2**. In those, a repartition gives it a range again.
- While writes wait for zones, a saturation alone no longer permits a repartition, which shares segments. This was not measured.

## Rejected

- **No short stall timeout for a serving range, or only from three failed links on.** The failure detector alone missed the 1.4 s that `FailoverTest` allows for a gateway that is cut off from six targets.
- **At most one range per thread when zones are scarce.** Each range costs zones, but balancing then needs repartitions. With slow gateways at 85%, the small shape served 1,410 appends/s instead of 1,650.
- **Returning each range to its previous owner.** While gateways die in turn, failovers concentrate the ranges on the last one, and a new controller would take that for the previous state. It was not built.
- **Ignoring the queue's delay during a space backlog.** It changed nothing in the model, and on the machines the false saturations began during the fill.

## What remains

- The wait of 11 s at 70% was not traced on the machines. The first row is the only cause that the model showed.
- A gateway whose link is saturated is still excluded at times, for under a second, and its ranges then overload others.
- With fair queueing, heartbeats may overtake a saturated link. Such a gateway then sheds load only if it has more than the others.
- `is_near_peak` and `revoke_ranges()` are still there.
