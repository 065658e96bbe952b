# A multipart self-copy discarded tags that preceded its first part

**Found by** an independent tester (a model) of the S3 clients, by reading.

**Symptom.** Tags that were set between CreateMultipartUpload and the first UploadPartCopy were replaced by Complete.

**Cause.** Only the parts recorded the state of their source, but the copy's tags are chosen at its creation.

**Fix.** An upload records a hash of its key's tags, and Complete of a self-copy gets 412 if they differ. Tags that precede the upload are replaced, as by any later write.

**Test.** `test_tag_before_first_part_is_kept`.
