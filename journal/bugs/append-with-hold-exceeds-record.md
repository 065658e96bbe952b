# An append with a hold could exceed the record limit

**Found by** a review (a model) of the code.

**Symptom.** An append of 96 KiB that sets a legal hold on an object with the largest key, headers, tags and part checksums needs more than the 128 KiB of a
record. `RangeLog::submit_records` refuses that as too large, on every retry.

**Cause.** The new attributes were in the record of the last chunk.

**Fix.** They get a record of their own, which commits together with the chunks. A PUT has no part checksums, and Complete has no payload, so both fit.

**Test.** `MutationPlanTest.FullChunkWithHoldFitsInRecordsBesideTheLargestAttributes`.
