# DeleteObjects answered 200 during a failover

**Found by** an independent tester (a model) of the S3 clients.

**Symptom.** While a key's owner was paused, s3fs's `rm` returned normally and the trip remained, in 3 of 3 trials.

**Cause.** The response had `SlowDown` as the key's error. S3 permits that, but SDKs do not retry it, and s3fs ignores it.

**Fix.** If any key has a retryable error, the request gets 503. Its message never claims overload, because other keys may have been deleted.

**Cost.** That response does not name the deleted keys, and the retry sends all of them again.

**Test.** `DeleteObjectsTest.RetryableErrorOfOneKeyFailsTheRequestWithAnUnknownOutcome`.
