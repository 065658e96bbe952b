# A few seconds of read errors lost acknowledged writes

**Found by** an independent tester (a model), who attacked the fix for [a bad sector](bad-sector-blocks-recovery.md). No release has the bug.

**Symptom.** The three drives of a trip returned EIO for 6 s while the gateways started. In 3 of 8 runs the trip then gave 404 with the health `ok`. In the others its range stayed down until the targets restarted.

**Cause.** That fix let a scan take up to 64 unreadable blocks for zeroes, and relied on that count to notice a failed path. A young log segment has fewer blocks, so its scan succeeded without any record, and was kept for the whole boot.
Three such summaries ended the log.

**Fix.** A scan omits a block only if the drive reads the zone's header after each of its failed attempts. Otherwise the scan fails, and nothing is kept.

**Test.** `ErrorsOfAllReadsHideNoRecordOfAShortLog`.
