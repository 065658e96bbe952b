# `s5cmd mv` and `rclone moveto` lost the appends of a trip that was not kept

**Found by** an independent tester (a model) who reviewed 0.4.0.

**Symptom.** On an almost empty cluster, the move of an open trip of 48 MiB exited with 0. The copy lacked up to five acknowledged appends, and the source could not be restored.

**Cause.** Only `aws s3 mv` recorded the size that it had read. Other clients depended on the [kept trips](../recoverable-deletes.md), which exclude a trip of over a third of their budget, and every trip on a full cluster.

**Fix.** Every copy [records its size](../copy-records.md) in its source, and a DELETE that would destroy more keeps the trip for a day, without eviction. So does the overwrite of s3fs's append mode.

**Tests.** `test_moves.py`.
