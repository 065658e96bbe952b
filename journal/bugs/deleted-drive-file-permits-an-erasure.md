# A deleted drive file, or a misdirected header, permitted an erasure

**Found by** an independent tester (a model), on real processes. The [earlier fix](corrupt-header-permits-an-erasure.md) missed both.

**Symptom.** Of three targets, one was wiped and one returned with a stale drive, which was erased. The third restarted before repair, and six of six sampled objects were lost.

| Fault of the third target | Cause | Fix |
| --- | --- | --- |
| Its drive file was deleted while open | Writes and the scrub used only the descriptor | A write to a file without a link fails the drive. The scrub also requires that the path names the open file |
| Its superblock zone had a replica's header | The scrub appended the new superblock to that zone, which a mount skips | The scrub moves the superblock to another zone. Without a free one, the drive's copies permit no erasure |

**Cost.** One `statx` per write of a file drive, not measured. A deleted file no longer serves reads once it has failed, even if it has the last current copy.

**What remains.** A file that is only renamed accepts writes, because it can be moved back.

**Tests.** `FileDriveTest.AcknowledgesNoWriteToADeletedFile`, `MetadataRepairFailsWhileThePathNamesAnotherFile` and `RequestedScrubTest.ReplacesASuperblockZoneWithTheHeaderOfAReplica`.
In one rerun of each of the tester's cases, all six objects were read after the misdirected header. After the deletion, the stale drive was kept, and GET got 503 because no current drive remained.
