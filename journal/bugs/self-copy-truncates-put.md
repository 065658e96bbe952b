# A multipart self-copy truncated a concurrent PUT

**Found by** reading the code during [the fix of self-copies](self-copy-undoes-mutations.md), and reproduced on real processes.

**Symptom.** A client chose its ranges from a HEAD, and a longer PUT preceded its first part. The key then held a prefix of that PUT.

**Cause.** Only the parts of a trip had to include the last byte.

**First fix (0.3.0).** So must the parts of any object that was written after CreateMultipartUpload.

**What remained.** A PUT between the HEAD and CreateMultipartUpload was still truncated, unless the client sends `x-amz-copy-source-if-match`, as the current boto3 and AWS CLI do.
From that PUT on, the requests equal those of a deliberate truncation, which S3 and version 0.2.0 allow. Requiring the last byte of every object
would refuse that, and replacing an object's end too: `test_object_without_appends_can_be_truncated` has those very requests.

**Attempt.** That rule was built. The expected failure passed, and that test failed, so it was removed. No fix keeps both: the two tests differ only in the requests before the last PUT,
and any other client may have sent those.

**Fix (0.4.0).** The attempt is restored: the copied parts of every object must include its last byte, unless Complete names the object's ETag in `If-Match`.
Weighing the two tests equally was the wrong guess. One describes acknowledged bytes that vanish without an error, and the other a rare edit that now gets a 412 whose message
names the missing header. The rule is also simpler, because it no longer compares the object's version and date with the upload's. It stores nothing, so it needs no cluster version.

**Cost.** A program that truncates an object, or replaces its end, by copying parts onto the same key must add `If-Match`. That differs from S3.

**Tests.** `test_put_before_first_part_is_kept`, `test_put_between_head_and_upload_is_kept` and `test_object_without_appends_can_be_truncated_with_its_etag`.
