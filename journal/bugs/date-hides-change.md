# A condition on a date called a changed object unchanged

**Found by** independent testers (models) of the S3 clients and of the clocks.

**Symptom.** `If-Modified-Since` got 304 for a trip that had grown and was then closed or copied onto itself within the same second. After a clock that was 120 s ahead had been
corrected, a replaced object had an earlier date than its predecessor: 304, and 206 for `If-Unmodified-Since`, so a resumed download joined two versions. Any
two writes of a key in one second had the same effect.

**Cause.** HTTP dates have one-second resolution, and only an append kept a key's date from decreasing. The exception for open trips covered one case of many.

**Fix.** No write lowers its key's date. If the second stays the same, the object gets the flag `shares_modified_second`, and every condition then treats that second as
"modified". A pipelined PUT takes the date from its uncommitted predecessor. Deleting an object whose second has not passed leaves a tombstone with its date, which a merge may discard
one second later.

| Rejected option | Reason |
| --- | --- |
| Advance the date by a second for each write | A key with 1,000 writes per second would run 1,000 s ahead each second |
| Report an earlier date while the second lasts | `Last-Modified` would change without a write, and differ from a listing |
| Ignore dates in the future | The stale answer returns once the clock has passed that date |
| Keep every tombstone for a day, as for trips | Memory for each deleted key |

**Cost.** An object that changed twice in its last second gets 200 or 412 for its own date; its ETag is unaffected. A date from a clock that was ahead passes to the key's next
versions, which postpones their expiry. The index has one more object flag and one more kind of tombstone.

**What remains.** Objects that version 0.2.0 wrote have no flag. A recreated bucket needed [its own fix](date-matches-recreated-bucket.md).

**Tests.** `test_date_sees_a_change_in_the_same_second`, and the three tests of dates in `MutationPlanTest`.
