# The restore failed for metadata with a non-ASCII space

**Found by** an independent tester (a model) of the S3 clients.

**Symptom.** With a boto3 that lacks awscrt, `bucket_backup.py restore` got `SignatureDoesNotMatch` for each object whose metadata had U+00A0, U+202F or U+3000. The tests have awscrt.

**Cause.** botocore's own signer normalizes a header with `str.split()`, which also splits at those characters, and then sends the original value.

**Fix.** The program passes a subclass of `str` that splits only at ASCII white space. Accepting that signature at the gateway would make different values sign alike.

The same tester noticed that the backup replaced bytes that are not UTF-8 by escape sequences. It now stores them as surrogates, and the restore has a signer that encodes those.

**Test.** `test_restore_keeps_the_bytes_of_metadata`, with and without awscrt.
