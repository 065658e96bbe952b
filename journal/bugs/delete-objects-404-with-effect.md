# DeleteObjects answered 404 after it had deleted objects

**Found by** an independent tester (a model) of the core.

**Symptom.** DeleteBucket succeeded once the last object was gone, and the request that had deleted it got 404 `NoSuchBucket`. A 4xx status promises no effect.

**Cause.** `NoSuchBucket` for any key became the status of the whole request.

**Fix.** It does only if every key was refused. Otherwise it is that key's result.

**Test.** `DeleteObjectsTest.FailsForMissingBucketOnlyIfNothingWasDeleted`.
