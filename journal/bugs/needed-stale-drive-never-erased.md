# A stale drive that writes needed was never erased

**Found by** the simulator: seeds 110003708 and 110004320 at 4226bb6. Both have three targets, two of them with drive faults, and no request succeeded again.
[An earlier fix](stale-drive-erased-with-last-copy.md) had made every replica that is reported as damaged count against the erasure.

| Seed | Cause | Fix |
| --- | --- | --- |
| 110003708 | The last replica of a segment had a gap below its record limit. An append that fails while a later one succeeds leaves one, and its record commits elsewhere. After a restart that looks like a rollback | A segment's description lists the record numbers that did not commit, and a copy may lack those |
| 110004320 | A dead segment was reset on one target, and a damaged replica remained on another | A reset counts as proof of the release, whatever other replicas remain |

| Other option for the gap | Why not |
| --- | --- |
| Accept any gap | A rollback or damage can leave the same gap in a committed record |
| Compare the replica's chunks with `chunk_count` | An uncommitted duplicate hides a missing chunk |
| Ask the index whether the record is live | A recovery has not loaded it, and other ranges may refer to the segment |

**What remains.** Segments from before 0.3.0 have no list, so such a gap in their last copy still keeps the stale drive until a drive is added.
An undetected rollback looks like a reset, which needed [another fix](rollback-counts-as-a-release.md).

**Wrong guess.** The first scenario passed without the fix, because GC had collected the segment before the faults.

**Tests.** `StaleDriveOwnerTest.GapsOfFailedAppendsDoNotPreventErasure`, `CopyVerifierTest.GapMattersOnlyIfItsRecordHasCommitted` and `DamagedReplicaOfAReleasedSegmentIsIgnored`.
