# With thousands of buckets, reading the catalog saturated etcd

**Found by** an independent tester (a model) of the limits.

**Symptom.** While buckets were being created, ListBuckets took ever longer, and finally failed.

**Cause.** After each change of any bucket, every gateway thread read all buckets, in logged transactions of 32 keys. ListBuckets also
confirmed the buckets' records on the drives one at a time.

**Fix.** Above one page, `EtcdBucketCache` transfers only the buckets that have changed, outside the Raft log, and finds deletions by
comparing the count. An interrupted read keeps its progress. ListBuckets confirms 32 buckets at a time. A limit on the number of buckets
was rejected, because 0.2.0 has none.

**Measured** once, side by side, with 2 gateways of 8 threads and 8 clients, on 32 cores at a load average of about 50. Creating 6,000 buckets took 161 s
before and 77 s after, and the next ListBuckets 8.0 s and 0.6 s. With the fix it takes 1.4 s at 10,000.

**Test.** `EtcdBucketCacheTest.OneChangeTransfersNoOtherBucket`. The other cases of that suite compare the cache with a complete read.
