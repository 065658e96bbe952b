# A damaged dead record kept a stale drive

**Found by** reading the code, and reproduced in the simulator.

**Symptom.** Of a segment's three targets, one is destroyed, one returns stale, and the third has damage in the record of a deleted object. Every object is readable,
but the stale drive is not erased. If writes need its failure domain, they fail until an operator replaces it or adds a drive. That takes three failures.

**Cause.** The [scrub before an erasure](stale-drive-erased-before-a-scrub.md) ends at the first damage, and a target cannot tell whether that record is live.

**Attempt.** These designs were worked out, and none was built. Each would replace a safe refusal.

| Option | Why not |
| --- | --- |
| The target lists its damaged records, and every range that shares the segment looks them up | It needs a new protocol, and a damage mark per record in the superblock. A stalled recovery would also have to [keep the record](undecided-delete-permits-an-erasure.md) that frees each one |
| GC copies the live records first | Its output needs three failure domains, and so the stale drive |
| Accept damage in segments that are wholly dead | A serving range releases those anyway, and this segment has live records |

**Fix.** The drive is [readmitted with its contents](../stale-drive-readmission.md), for which the other copy need only have its full length.

**Test.** `StaleDriveTest.DamagedDeadRecordDoesNotKeepTheDriveStale`, the former expected failure.
