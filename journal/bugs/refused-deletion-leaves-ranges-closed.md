# A refused DeleteBucket stopped requests in a later outage

**Found by** an independent tester (a model) of the core.

**Symptom.** DeleteBucket got 409 for a bucket whose first range was empty. When etcd or one of three targets failed later, its listings and the requests in that range got 503.

**Cause.** The ranges before the first object stayed closed. The next request reopens them, but that needs etcd and three failure domains.

**Fix.** At first, DeleteBucket reopened them before its 409. That missed a request that the outage or a crash interrupts, as the simulator showed.
It now lists the bucket first, and closes nothing if that finds an object. It still reopens the ranges if an object is created between the two passes.

A bucket that was empty stays closed after an interruption, until a request reaches etcd. That refusal is necessary: the deletion may have committed, and only etcd knows.

**Cost.** DeleteBucket scans the keys of deleted trips three times instead of twice.

**Tests.** `SplitDeletedTripsTest.RefusedDeleteBucketLeavesNoRangeClosed` and `OutageOfEtcdDuringDeleteBucketLeavesANonEmptyBucketOpen`.
