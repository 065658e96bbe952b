# A delete that permitted an erasure was dropped afterwards

**Found by** reading the code, and reproduced in the simulator.

**Symptom.** A trip's targets had the [three failures](rollback-counts-as-a-release.md) that make its segment look released, while a DELETE of it was in progress
and a target of the log was partitioned. The stale drive with the last copy was erased. When the partition ended, the trip existed again and could not be read.

**Cause.** A stalled recovery asked its read-only state whether the segment was referenced, and that state also applies undecided records.
The returning target proved that the DELETE had not committed, so the next recovery dropped it.

**Fix.** Before a recovery accepts absent segments, it replays the undecided records one by one, and finds the one that frees the last of them.
It raises the root's `committed_lsn` to that record, so every later recovery keeps it. After a real release, the record had committed anyway.
After a rollback, a DELETE with an unknown outcome takes effect.

| Other option | Why it was not built |
| --- | --- |
| Consult only the committed records | On a full cluster, no record follows the delete before its release. Two ordinary failures would then keep a needed stale drive for good |
| Raise the bound to the end of the tail | That includes records with one copy, whose loss would stop the range |

**Cost.** Such a recovery loads its index a second time before the erasure, and holds both copies meanwhile.

**Second fix.** The bound is only in the root, and a rebuild of etcd before the recovery ended could still drop the record. A scenario showed that only if the target that lacks the record
had not restarted, against the runbook's first step. A rebuild now treats every replica as restarted, so it keeps each readable record of the gap-free log.

**Wrong guess.** The first scenarios never reached the erasure: a checkpoint was on the destroyed, the stale and the partitioned target.

**Tests.** `UndecidedDeleteTest.RecoveryKeepsTheDeleteThatPermittedAnErasure` and `UndecidedDeleteRebuildTest`.
