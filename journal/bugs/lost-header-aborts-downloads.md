# A repaired loss of a zone header later aborted downloads

**Found by** an independent tester (a model) of the core, from a lead in the code. After two targets had each lost a zone header, 8 of 8
downloads aborted when GC had moved their chunks and the third target paused.

**Wrong guess.** A first reading took the lead for harmless, because a reader asks for new locations after any error.

**Cause.** A drive that has lost an unidentified zone cannot say that a replica is absent, and answers "unknown". Only "absent" let the
reader give up an outdated location at once. It waited 5 s for the paused target instead, which is beyond its 4 s for new locations.

**Fix.** Either answer lets the reader ask the owner again before it waits for a silent target. The second attempt at a position waits as before.

**Test.** `SegmentIoTest.MovedSegmentFailsFastOnDrivesThatCannotProveItsAbsence`.
