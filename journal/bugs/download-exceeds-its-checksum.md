# The AWS CLI 2.36 could not download a growing trip

**Found by** an independent tester (a model) of the S3 clients.

**Symptom.** `aws s3 cp` of version 2.36.47 reported a checksum mismatch in 10 of 10 downloads of a trip of 100 MiB.

**Cause.** It compares the combined CRCs of its ranges with the checksum from its HEAD. Its last range is open-ended, and included the appends since.

**Fix.** For the `aws s3` commands, such a range ends at the size that its `If-Match` names, and `Content-Range` reports that size.
The first append to any uploaded object now records the size of that upload, which its MD5 does not give.

| Rejected option | Reason |
| --- | --- |
| The same for every client | A reader that follows a trip with an overlapping range would silently stop advancing |
| Omit the checksum from the HEAD of an open trip | It disables the check, and misses a first append that follows the HEAD |

**Cost.** One more log record for that first append.

**Test.** `test_last_range_of_the_aws_cli_ends_at_the_size_of_its_etag`. The tester's 5 downloads now succeed.
