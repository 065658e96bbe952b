# The restore changed the ETag of an upload that had only been closed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The ETag was no longer the MD5, and the metadata entry `md5chksum` was hidden.

**Cause.** Every closed object was restored by an append, so that one request sufficed.

**Fix.** Such an object is restored as it was written: by a PUT, and a conditional, empty append.
At first that applied only to MD5 ETags, and the next tester showed that a multipart upload still lost `md5chksum`.

**Cost.** An interruption between the two left it open, so [the PUT now closes it](interrupted-restore-drops-closed-state.md).

**Tests.** `test_restore_keeps_the_etag_of_an_upload_that_was_only_closed` and `test_restore_keeps_the_checksum_entry_of_a_closed_multipart_upload`.
