# A recreated bucket forgot its deleted trips (one refusal remains open)

**Found by** an independent tester (a model) of requests. The loss in a rebuild was found by reading the code.

**Symptom.** 3 s after DeleteBucket and CreateBucket, a resumed download joined two trips that began with the same PUT, and an append-only credential recreated its deleted trip.

**Cause.** Tombstones belong to a bucket's id, but ETags and credentials name only its name.

**Fix.** Before it removes a bucket from etcd, DeleteBucket logs its name and id in the first range. A new bucket of that name stores the time of the latest such record.
- In 0.3.0, an object that was last modified within 8 days of that time counted as following a trip with every MD5. Since 0.4.0, [ETags need no history](md5-etag-matches-recreated-trip.md#the-fix-of-040).
- For a day, an append-only credential's first append looks for the key's tombstone under each predecessor's id. If there is one, the append succeeds only on an existing object.
- A range keeps a deleted bucket's tombstones, unless all of its tombstones take half a zone. It then [frees them](tombstones-keep-cluster-full.md), and answers the lookup with "unknown", which gives 507.
  Production has a calculated 0.8 GB of tombstones in all ranges together, and zones of 1 GiB.

**Attempts.** The first fix covered only ETags, and kept the times in etcd, so a rebuild between the removal and the creation lost them. The records replace that. Rejected on paper:

| Option | Reason |
| --- | --- |
| Reuse the bucket's id | A delayed request to forget the old bucket would remove the new one's definition |
| Hashes of the deleted keys in the new definition | Production deletes 1.5 million trips in a day |
| Refuse CreateBucket for a day | It breaks every program that recreates a bucket |
| Always keep the tombstones | A cluster that they fill would have no remedy |

**Cost.** DeleteBucket logs one more record, which only a creation of the same name over 8 days later removes. CreateBucket lists those records.
For a day, the first append of an append-only credential needs the first range, and one read for each predecessor. A range may keep half a zone of deleted buckets' tombstones for 8 days.

**What remains.** Where DeleteBucket has freed tombstones, append-only credentials get 507 for new trips for a day, while other credentials work. No fix exists that also frees the space, because an exact answer needs the deleted keys.

**Tests.** `tests/integration/test_recreated_bucket.py`, `test_bucket_that_is_recreated_after_a_rebuild_knows_its_deleted_trips` and `DeletedTripsTest.TombstonesGuardARecreatedBucketAfterMerges`.
`DeletedTripsTest.FreedTombstonesStopAppendOnlyCredentialsInARecreatedBucket` is an expected failure.
