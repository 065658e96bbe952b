# With an older boto3, the backup dropped all tags

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With boto3 1.37, `bucket_backup.py` replaced each tagged object's backup by one without tags, and exited with 0.

**Cause.** It read the tags only if the parsed response to HeadObject had `TagCount`, which that version does not know.

**Fix.** It checks the response's header. There is no cost.

**Test.** `test_s3_backup.py::test_backup_reads_tags_with_an_sdk_that_lacks_tag_count`.
