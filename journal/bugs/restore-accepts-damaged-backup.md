# The restore accepted a damaged backup

**Found by** an independent tester (a model) of the S3 clients, by reading `bucket_backup.py`.

**Symptom.** A backup with a changed byte, or a lower `size` in its first line, was restored with wrong contents and without an error. A truncated one was already refused.

**Cause.** The restore relied on the other store's checksums, which not every store or copy keeps. It did not compare the first line with the digest that the metadata had.

**Fix.** The backup also stores the SHA-256 of the object's bytes. The restore downloads the whole backup, and verifies both digests before its first write.
Verifying each piece of 5 GiB on the way would have left a damaged prefix in the bucket. A backup without the new entry, which no release has written, is checked only by its first line and length.

**Cost.** One SHA-256 pass in each direction, which was not timed. A restore needs the whole object in `$TMPDIR`, as the backup does, instead of at most 5 GiB.
A later backup run does not read earlier backups, so it replaces a damaged one only if the object has changed or that backup is deleted.

**Tests.** `test_restore_refuses_a_damaged_backup` and `test_restore_in_several_writes_verifies_all_bytes_first`.
