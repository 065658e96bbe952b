# The documented backup dropped tags, holds and the closed state

**Found by** the project's own records, which listed it as an exception. An independent tester (a model) of the restore procedures showed
the loss: a restored object had no hold, and the bucket's lifecycle rule deleted it.

**Cause.** `rclone copy --metadata` copies only the body and the headers.

**Fix.** `examples/bucket_backup.py` stores the state as a line of JSON before the bytes, in one object. A restore sets the bytes,
metadata, tags, hold and closed state with one request, so no rule can act on a half-restored object. Only an object over 5 GiB takes
several appends; the first sets the hold, and a repeated restore reports an object that is too short.

**Rejected.** Native tags and holds in the other store: a hold would block the next backup, and other stores have no closed state. User
metadata: the object's own may fill the 2 KiB. A second object: the pair cannot be replaced atomically.

An independent tester (a model) of the fix found two mistakes in the first version. It restored every multipart upload by an append, which
made it an open trip. Over TLS its lowercase `content-encoding` made botocore sign a second such header.

**Cost.** A backup is not the bare bytes, and a change of tags copies the whole object again.

**Test.** `test_s3_backup.py::test_restore_reproduces_each_kind_of_object`.
