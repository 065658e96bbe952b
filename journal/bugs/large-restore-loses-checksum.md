# A restore above 5 GiB lost rclone's checksum

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** rclone uploaded 5,123 MiB. After a backup and a restore, `x-amz-meta-md5chksum` was gone, and the next backup erased it from the backup too. The bytes were intact.

**Cause.** `bucket_backup.py` restored every object above 5 GiB by appends. An appended object hides the MD5 that tools store, and is an open trip.

**Fix.** Such an object is restored by a multipart upload with `If-None-Match: *`, unless it had been appended to. The tester's case then kept the header.
Complete cannot close an object, so a closed one needs a second request, which names the new ETag. If the restore ends between the two, both commands report the key, as they do for an incomplete trip, and the backup stays.

**Cost.** A killed restore leaves an incomplete upload, until it is aborted or a lifecycle rule removes it.

**Tests.** `test_restore_of_a_large_upload_keeps_its_checksum_entry` and the two after it, with a limit of 5 MiB. The test of a restore in several appends now starts from a trip.
