# rclone's defaults cannot download a large, growing trip (a limit)

**Found by** an independent tester (a model) of the S3 clients. `rclone copyto` 1.73.3 of a trip of 300 MiB with an append every 2 s ended
all three attempts with "corrupted on transfer: sizes differ", and exited with 1.

**Cause.** It is in the client. From `--multi-thread-cutoff`, 256 MiB, it divides the size from its HEAD into ranges. The S3 backend's
`Open` then replaces the source's size by the total in each `Content-Range`, and the complete file is compared with that larger size.

**Options.** For `aws s3 cp`, the gateway reports the size that the ETag in `If-Match` names. rclone's requests name no ETag or size, and
may reach another gateway than its HEAD did. A total of `*` for rclone's `User-Agent` might pass, but would also disable the comparison that detects
an overwrite between two ranges of a trip, which has no MD5. That would turn a refusal into a wrong result, so it was not built.
`--multi-thread-streams=0` is the workaround.

**Test.** `test_rclone_downloads_a_growing_trip_above_its_cutoff` is expected to fail with 4 streams, and passes with 0.
