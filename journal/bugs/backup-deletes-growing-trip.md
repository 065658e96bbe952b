# The documented backup deleted the earlier copy of a growing trip

**Found by** an independent tester (a model) of the connectors. With a trip of 272 MiB that grew during `rclone copy --metadata`, rclone
reported different sizes three times, and the other store no longer had the object.

**Cause.** Above 256 MiB rclone reads ranges, and takes the source's size from each `Content-Range`, which correctly shows the current
size. It then deletes the destination that it has just replaced. No test had run the documented command.

**Fix.** The runbook uses `examples/bucket_backup.py`. It reads the size that HEAD reported with one ranged, conditional GET, replaces a
backup only by completing an upload, and has no code that deletes. It also refuses to replace an object that it did not write.

**Rejected.** The tester found that `--multi-thread-streams=0` avoids the deletion, but rclone would still
[drop the tags, holds and closed state](backup-drops-holds.md). Reporting the earlier size in `Content-Range` needs a condition in
the request, and would contradict HEAD.

**Tests.** `test_s3_backup.py` takes the commands from the runbook: `test_growing_1_gib_trip_survives_the_loss_of_its_site` and
`test_failed_backup_keeps_earlier_objects`.
