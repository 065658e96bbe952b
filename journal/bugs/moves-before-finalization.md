# Before finalization, copies got 503 and multipart moves lost appends (partly open)

**Found by** an independent tester (a model) of [copy records](../copy-records.md), with new binaries at cluster version 2.

**Symptom.** With back-to-back appends, 34 and 37 of 40 copies got 503, which 0.4.0 never did. `rclone moveto` lost an append that preceded its first part.

**Cause.** Until finalization, the record uses the request of 0.4.0, which stores the source's current size under the condition that it is still the size that was read.

**Fix.** The request and the stored field are unchanged, but a new owner stores `if_size` instead of comparing it. A part sends the end of its range there.
An owner of 0.4.0 still refuses, and the copy then succeeds without a record, as it did at that release. Only `aws s3 mv` fails.

| Option for parts | Why it was not built |
| --- | --- |
| Store the upload's hash before finalization | It is a new stored format |
| Let a later part raise the stored size | It could raise the size of another copy |
| Take a part that is shorter than its predecessors for the last | The last one can have the full size |

**Cost.** The smallest end decides, so a trip that is copied in several parts before finalization is kept for a day after its DELETE even if the copy is complete. `aws s3 mv` is exempt, because its Complete is checked.

**Tests.** `test_growing_trip_can_be_copied_before_finalization` and `test_append_before_the_first_part_is_kept_before_finalization`.

## What remains

A gateway of 0.4.0, as the copier or the owner, protects only what it did before. A successor inherits no flag, which is a new stored field: `test_successor_is_kept_before_finalization` is expected to fail.
At cluster version 1, which keeps nothing, an append before the first part is noticed only for `aws s3 mv`.
