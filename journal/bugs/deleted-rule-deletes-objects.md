# A deleted lifecycle rule deleted objects that were written afterwards

**Found by** the project's own records, which listed it as an exception ("may still apply for 5 s"). An independent tester (a model)
of the ranges showed the loss: with a pass over 16,000 objects in progress, all 20 objects that were written after DeleteBucketLifecycle
had returned were deleted.

**Cause.** `LifecycleWorker` deleted by rules that were up to 5 s old, and nothing told a range of a change. A deletion that waited
in the range was not checked again either.

**Fix.** Two steps, neither with a timer:

1. The worker reads the bucket from etcd *after* its scan, and deletes only what those rules select. The deletion is conditional on
   the scanned object, so the rule was in force while the object existed.
2. The deletion carries the rules' `settings_version`. Before a change of the settings is acknowledged, each range of the bucket
   commits its pending records and refuses lower versions. That fence is only in memory, because a later owner performs step 1 after it.

**Rejected.** Step 1 alone lets a deletion in progress follow the acknowledgement, after a GET has found the object. Waiting out the
cache's age before the acknowledgement would make safety depend on clocks. Fencing only if the rules differ misses the retry of an
interrupted change, so every change of settings fences.

**Cost.** One read of etcd per scan step that finds a candidate. A change of settings sends one request to each range of the bucket,
32 at a time, and gets 503 while one of them is unavailable. Neither was timed.

**Tests.** `BucketChangeTest.DeletedRuleSparesLaterObjects` and `ExpirationInProgressDoesNotFollowTheDeletionOfItsRule`.
