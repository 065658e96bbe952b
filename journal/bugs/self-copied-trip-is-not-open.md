# An open trip that was copied onto itself was neither kept nor closed

**Found by** two independent testers (models), of the manual and of events.

**Symptom.** After its metadata had been replaced, a DELETE kept nothing of an open trip, and `--close-after` never closed it.

**Cause.** A self-copy clears `is_appended`, because its ETag is an MD5. Three rules took that flag for "open trip", and a fourth also accepted `replaces_trip`, which every overwrite of a trip sets.

**Fix.** A self-copy of an object with appends has the attribute `is_trip_copy`, and all four rules call `is_open_trip()`. So `aws s3 mv` now refuses such a trip too. A copy from before the finalization of 0.5.0 lacks the attribute.

**Test.** `test_self_copied_trip_is_still_open`.
