# Which space rules remain, and the module boundaries

## Problem

Reservations were expected to remove about 1,000 lines of rules. Instead `src/range` and `src/maintenance` had grown from 8,691 lines to 10,283.
Most of the 40 rules were already gone ([zone-classes.md](zone-classes.md)), so each remaining candidate was disabled alone by a temporary switch.

## Results

"Exhaustion" is the 70 cases of `ReserveExhaustionTest` and `ZoneShortageTest`.

| Rule | Without it | Decision |
| --- | --- | --- |
| A borrowed log segment is promoted to the data class | Exhaustion passes | Deleted. It is retired when idle, and the model never had it |
| A release waits 300 ms for its record before it uses a barrier | Exhaustion and 1,300 rebuild seeds pass | Deleted. The barrier shares the record's round |
| Repair waits for the throttle's watermark, except every 5 s | Six scenarios with lost capacity pass | Deleted. The zone class decides |
| The log may take the last zone | 16 cases fail | Kept |
| It first makes room for the next checkpoint | 16 fail | Kept |
| A checkpoint that borrows empties sparse segments | 62 fail | Kept |
| The log returns its loans first; deletes wait for the index; a failed checkpoint resets its segments | Exhaustion passes without each | Kept. They implement the model's invariants, so these cases are too weak to justify a deletion |
| Merges that borrow use their own segment; a checkpoint follows each merge step when zones are scarce | Exhaustion and 22 runs of `SmallZoneFullClusterTest` pass | Kept. The first lets the target enforce the log floor, and the second is one line |
| Deferred replicas | 4 of 13 finished high-fill cases fail: a paused domain and two destroyed targets get about 3,000 507s each, and waits reach 13 s | Kept |
| `BackingCompactor`, leaving deferred replicas to repair | Only its own test fails; 600 `--full` seeds pass | Kept. With three targets, repair has no other destination. That case was not run without it |

Zone reports had a rotation and a request queue, each with its own locking and retries. The rotation now feeds the queue.
Nothing writes new records into a root. Recovery and the rebuild only carry over those that 0.1.0 stored.

## The balancer's 12 s

After a power loss, repartitions delayed the writes that waited for zones, and a timer suppressed them for 12 s. A repartition adds processors and no zones,
so it pays only if the thread is busy. The balancer had that test, but a thread without a measurement, as in the simulator, counted as busy. Utilization now has three values.
`PowerLossOfAllNodesAt83Percent` passes four seeds. A real thread that retries make busy can now be repartitioned at once, which was not run on machines.

## A slow target among three

GC excluded a late target although every segment needed it, and deferred its replicas until it was full. `ThreeTargetTest` had 25,145 refusals with 507.
Exclusion now requires three other failure domains: none in six seeds.

## Size

These deletions and the smaller clean-ups removed 100 lines. [The new supply of standbys](standby-supply.md), longer names and two fixes added about as many.
So the remaining rules were not the bulk of the code. The two directories fell to 4,738 and 3,570 lines mostly because 2,185 moved:

| Lines | To | Reason |
| --- | --- | --- |
| 1,340 | `recovery` | It needs neither the index nor the log, once the range loads the checkpoint and replays the tail |
| 395 | `lifecycle` | It needs only the range |
| 305 | `format` | Encoders of stored bytes |
| 145 | `segment` | Recovery and the log both update the root |

With those files the total is 10,493, which includes a new request path and a smaller GC. The first move and the renames left the trace hash of a sample seed unchanged.
Older entries say *origin* for a backing replica or extent, and *home* for an assigned triple.
