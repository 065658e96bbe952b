# A DeleteBucket that got 409 stopped the bucket's expiration

**Found by** an independent tester (a model) of the ranges. With over 4,096 recently deleted trips before the first live object,
DeleteBucket got 409, and no object expired afterwards until some other request reached the bucket.

**Cause.** A range closes the bucket's generation after it has checked a bounded number of keys. A client's request then reopens the
bucket, but `LifecycleWorker` dropped the error `kBucketClosed`. A merge of a closed range with another one has the same result.

**Fix.** Closing exists to keep a bucket empty, and a removal cannot fill it. So the worker's requests now pass any closed generation,
as its aborts of uploads already did. Letting the worker reopen the bucket was rejected: it would cancel deletions in progress.

**Test.** `SingleRangeBucketTest.ObjectsExpireAfterARefusedDeletionOfTheirBucket`. Its first version passed without the fix, because
its two gateways split the range, and the object was in the half that stayed open.
