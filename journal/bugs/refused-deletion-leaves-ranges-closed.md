# A refused DeleteBucket stopped requests in a later outage

**Found by** an independent tester (a model) of the core.

**Symptom.** DeleteBucket got 409 for a bucket whose first range was empty. When etcd or one of three targets failed later, its listings and the requests in that range got 503.

**Cause.** The ranges before the first object stayed closed. The next request reopens them, but that needs etcd and three failure domains.

**Fix.** DeleteBucket reopens them before its 409. One that is interrupted still leaves that to the next request.

**Test.** `SplitDeletedTripsTest.RefusedDeleteBucketLeavesNoRangeClosed`.
