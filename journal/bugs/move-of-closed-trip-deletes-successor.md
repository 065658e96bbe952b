# A move of a closed trip destroyed the trip that had replaced it

**Found by** an independent tester (a model) of [copy records](../copy-records.md).

**Symptom.** A closed trip was copied, a PUT replaced it, 4 MiB were appended, and the move's DELETE destroyed them.

**Cause.** The complete copy of a closed source wrote no record, since that source cannot grow. So its successor inherited no flag.

**Fix.** Every copy writes a record. A download by `aws s3 mv` of a closed object continues without one if the cluster is full, because such moves must free space.

**Cost.** The first copy of a closed object waits for one more log record, and fails while its range accepts no writes. The download of a small one by `aws s3 mv` can wait for space like a write, until the cluster answers 507.

**Test.** `test_successor_of_a_closed_trip_is_kept`.
