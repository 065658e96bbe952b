# The restore failed for objects at the limits of tags and headers

**Found by** an independent tester (a model) of the S3 clients.

| Object | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| Ten tags of the maximum length, not in ASCII | 431 | Percent-encoded, they exceeded the 32 KiB of a request's head | Only ASCII characters are encoded |
| Nearly 8 KiB of headers, without `Content-Type` | `MetadataTooLarge` | The restore stored the default type too | It omits that value |
| `Expires: never` | The header was dropped | botocore removes a value that is not a date | The backup reads `ExpiresString` |

**Rejected.** A separate PutObjectTagging: a restore that stops between the two requests would leave an object without its tags, and a repeated one skips it.

**Test.** `test_s3_backup.py::test_restore_reproduces_objects_at_the_limits`.
