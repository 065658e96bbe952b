# rclone's age filters deleted or skipped a trip that had just grown

**Found by** an independent tester (a model) of plain use.

**Symptom.** rclone uploaded a recording that was two days old, and a vehicle appended to it. `rclone delete --min-age 1d` then deleted the trip, and `rclone copy --max-age 1h` skipped it, in 3 of 3 runs.

**Cause.** rclone stores the file's date as `x-amz-meta-mtime`, and prefers it to Last-Modified. An append kept it, like [the MD5](stale-md5-in-metadata.md) before.

**Fix.** Once an uploaded object has appends, responses omit that header. A trip that an append created keeps it, because rclone cannot have set it.

**Cost.** Another program's `mtime` of such an object is omitted too.

**Tests.** `test_rclone_does_not_take_an_appended_upload_for_old` and `test_trip_that_an_append_creates_keeps_its_mtime`.
