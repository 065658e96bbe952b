# A recreated bucket forgot its deleted trips (open for append-only credentials)

**Found by** an independent tester (a model) of requests.

**Symptom.** 3 s after DeleteBucket and CreateBucket, a resumed download joined two trips that began with the same PUT, and an append-only credential recreated its deleted trip.

**Cause.** Tombstones belong to a bucket's id, but ETags and credentials name only its name.

**Fix for ETags.** etcd keeps the time of each name's removal, and a new bucket of that name stores it. An object that was last modified within 8 days of it
counts as following a trip with [every MD5](md5-etag-matches-recreated-trip.md). Names share 256 keys of at most 64 removals each. Beyond that, a key's oldest time applies to all of its other names.
A rebuild of etcd between the removal and the creation loses the time.

**Cost.** A reader that follows such a trip by the ETag of its PUT gets 412. DeleteBucket reads one more key of etcd.

**What remains.** The credential must get 403 for the deleted key and 200 for a new one, which needs the deleted keys. DeleteBucket frees them, because that is
the only prompt remedy if [they fill the cluster](tombstones-keep-cluster-full.md). Without them, every new trip in the bucket would have to get 403 for a day, which is worse. Neither alternative was built.

**Tests.** `tests/integration/test_recreated_bucket.py`, whose test of the credential is an expected failure, and `BucketRemovalsTest`.
