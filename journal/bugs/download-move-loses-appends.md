# A move by download can lose appends (open)

**Found by** a model, by reading, during the [fix for copies](../copy-records.md).

**Symptom.** A client downloads a trip, an append arrives, and the client deletes the trip without a condition. The trip is kept only [while there is room](../../docs/deleted-objects.md#limits-of-the-default). `aws s3 mv` is recognized, and safe.

**Cause.** A GET leaves no record, and those of a move equal any other.

| Option | Why it was not built |
| --- | --- |
| Every GET of an object that is not closed records its size | A read would need a write, and so fail on a full cluster or with two failure domains down. Every trip that was watched live would be kept for a day |
| Only the GETs of rclone and s5cmd do | These are the tools that rescue the data of a cluster that cannot write. Continuing without the record brings the loss back |
| The owner remembers the reads in memory | After a failover it would have to keep every trip that was open then |
| Never evict a trip that rclone or s5cmd deletes | Their deletions would not free a full cluster |

None was prototyped. Each trades the loss for reads or deletions that the promises guarantee.

**Test.** `test_append_after_a_download_is_kept` is expected to fail.
