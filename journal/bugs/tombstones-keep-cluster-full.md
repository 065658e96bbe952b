# Tombstones keep an empty cluster full (open for buckets that still exist)

**Found by** an independent tester (a model) of requests.

**Symptom.** Three drives of 64 MiB were filled six times with trips of 10 bytes and keys of 1,000 bytes, which were then deleted.
After DeleteBucket, the cluster took 4 to 8 MiB in five reruns and then answered 507. The status advised "Delete objects".

**Cause.** A deleted trip's key stays in the index for 193 hours, to refuse [delayed appends](delayed-first-append.md) and
[outdated ETags](md5-etag-matches-recreated-trip.md). A range knew only that a bucket was closed, which a later request can undo, so this also applied to deleted buckets.

**Fix.** The request that follows a bucket's removal from etcd logs `ClosedBucket.is_deleted`, and manifests keep it. A new bucket of the same name has another id,
so these tombstones guard nothing. They count as dead entries, which starts a merge, and the merge discards them. The status's remedy names the retention.

**Cost.** Two bytes per deleted bucket in a manifest, and one more merge.

**Not fixed.** The tombstones of an existing bucket must stay, because a wrong answer is worse than a 507. Storing hashes instead of keys would change the index's format, and was not tried.
Tombstones also stay for the 193 hours in a range that misses the request, because the gateway of the DeleteBucket failed after the removal from etcd.
Only the bucket's first range is then told later.

**Tests.** `DeletedTripsTest.DeleteBucketFreesTombstones`. `DeletedTripsTest.TombstonesOfALiveBucketKeepTheirSpace` is an expected failure.
