# A restored trip that grew kept a wrong MD5

**Found by** an independent tester (a model) of backup and restore.

**Symptom.** rclone restored a trip of 204 MiB, the vehicle appended to it, and each later backup failed with "md5 hashes differ".

**Cause.** rclone stores `x-amz-meta-md5chksum` with a multipart upload, and trusts it whenever the ETag contains `-`. An append keeps all metadata. s3cmd keeps an MD5 in `x-amz-meta-s3cmd-attrs`.

**Fix.** HEAD, GET and copies omit both digests once an object has been appended to. Removing them in the append was rejected, as it would not correct the trips that are stored
already. An rclone option in the runbook would not cover other uploads.

**Cost.** An object that an append created does not return these digests either, even if they are right.

**Test.** `test_append_invalidates_md5_in_metadata`.
