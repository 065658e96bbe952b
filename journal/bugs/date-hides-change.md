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

A recreated bucket needed [its own fix](date-matches-recreated-bucket.md).

**Objects of 0.2.0** have no flag, so one that had changed twice in a second could still get a wrong 304. Nothing shows which release wrote an object. Since 0.4.0, `If-Modified-Since` and `If-Range`
therefore treat every object from before the finalization of the upgrade as flagged. Its own date then costs a full transfer, unless the client also sends the ETag.

Applying that to `If-Unmodified-Since` and to a delete's time was rejected: every older object, also of 0.3.0, would get 412 for its own date forever. The wrong match that this would
prevent needs a client that read the first of two states within their second under 0.2.0, and resumes two upgrades later.

**Tests.** `test_date_sees_a_change_in_the_same_second`, the tests of dates in `MutationPlanTest`, and `DateConditionTest`.
