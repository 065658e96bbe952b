# A repair that permitted an erasure was dropped afterwards

**Found by** reading the code, and reproduced in the simulator.

**Symptom.** One of a trip's targets was replaced. After repair had copied the replica, and before its record had committed, the second target was destroyed, the third
returned stale, and the owner failed. The stale drive was erased. When a partitioned target of the log returned, the trip could not be read.

**Cause.** As with an [undecided delete](undecided-delete-permits-an-erasure.md), a stalled recovery took its evidence from a record that the next recovery dropped.
No segment then listed the new replica.

**Fix.** The scrub reads a replica that an undecided record adds only if no other one is intact. It then raises the root's `committed_lsn` to the end of that record's group.
The replica that the record replaces never counts, because the record may also be kept.
The predicted segment table now also ignores the replicas of a record whose `replica_version` is outdated, as the real table does. That case was found by reading, and has no test.

| Other option, not built | Why not |
| --- | --- |
| Count only the replicas of committed records | A repair may have committed without a later record that says so. Two ordinary failures would then keep a needed stale drive for good |
| Keep every undecided repair | Its record may have one copy, whose loss would stop the range |

**Cost.** The scrub also reads the segments whose repair is undecided.

**Test.** `UndecidedRepairTest.RecoveryKeepsTheRepairThatPermittedAnErasure`.
