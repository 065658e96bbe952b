# `aws s3 sync` misses a change during its previous upload (open)

**Found by** an independent tester (a model) of plain use.

**Symptom.** A file changed in place, at the same size, during its multipart upload. No later `aws s3 sync` uploaded it, in 3 of 3 runs.

**Cause.** The CLI uploads a file of equal size only if it is newer than Last-Modified. ZoneStore dates a multipart object by its completion. Amazon's documentation says that S3 dates it by its initiation; S3 itself was not run.

**Not fixed.** With the initiation's date, `If-Modified-Since` and `If-Unmodified-Since` with a time during the upload would call the replaced object unchanged, and a lifecycle rule would expire it early. Those would be wrong answers of the server itself.

**Test.** `test_aws_sync_uploads_a_change_during_the_previous_upload` is the expected failure.
