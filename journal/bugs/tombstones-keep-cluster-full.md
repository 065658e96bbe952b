# Tombstones keep an empty cluster full (open for buckets that still exist)

**Found by** an independent tester (a model) of requests.

**Symptom.** Three drives of 64 MiB were filled six times with trips of 10 bytes and keys of 1,000 bytes, which were then deleted.
After DeleteBucket, the cluster took 4 to 8 MiB in five reruns and then answered 507. The status advised "Delete objects".

**Cause.** A deleted trip's key stays in the index for 193 hours, to refuse [delayed appends](delayed-first-append.md) and
[outdated ETags](md5-etag-matches-recreated-trip.md). A range knew only that a bucket was closed, which a later request can undo, so this also applied to deleted buckets.

**Fix.** The request that follows a bucket's removal from etcd logs `ClosedBucket.is_deleted`, and manifests keep it. It does so only if the range's tombstones take half a zone,
because they [guard a new bucket of the same name](recreated-bucket-forgets-trips.md). They then count as dead entries, which starts a merge, and the merge discards them. The status's remedy names the retention.

At first, only the bucket's first range was told if the gateway failed after the removal from etcd. Now that range's answer leaves a key in etcd,
and the owner of the catalog's range repeats the request until the last range has logged it.

**Cost.** Two bytes per deleted bucket in a manifest, one more merge, and one read of etcd every 2 s in the cluster.

**No fix exists for an existing bucket.** An append-only credential must get 403 for a deleted trip's key and 200 for a new one, so each deletion must leave some bits,
and the number of deletions in 8 days does not depend on the capacity. Hashes of the keys would therefore only raise the number of trips that it takes. A summary of
bounded size would answer new keys with 403 or 412, and a wrong answer is worse than a 507.

Production deletes about 17 trips of 1.5 GB per second, or 12 million in 193 hours. With keys of 40 bytes, their tombstones take a calculated 0.8 GB at most: 0.05% of the index, in a cluster of 9 PB.

**Tests.** `DeletedTripsTest.DeleteBucketFreesTombstones` and `SplitDeletedTripsTest`. `DeletedTripsTest.TombstonesOfALiveBucketKeepTheirSpace` is an expected failure.
