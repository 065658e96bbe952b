# `aws s3 sync` missed a change during its previous upload

**Found by** an independent tester (a model) of plain use.

**Symptom.** A file changed in place, at the same size, during its multipart upload. No later `aws s3 sync` uploaded it, in 3 of 3 runs.

**Cause.** The CLI uploads a file of equal size only if it is newer than Last-Modified. ZoneStore dated a multipart object by its completion. Amazon's documentation says that S3 dates it by its initiation; S3 itself was not run.
A slow PUT had the same fault.

**Not fixed in 0.3.0.** With the initiation's date, `If-Modified-Since` and `If-Unmodified-Since` with a time during the upload would call the replaced object unchanged, and a lifecycle rule would expire it early. Those would be wrong answers of the server itself.

**Fix (0.4.0).** That assumed one date. An object now keeps its commit time, and the seconds by which Last-Modified precedes it.

| Use | Date |
| --- | --- |
| Last-Modified, also in listings | The later of the upload's start and the key's previous change, so it never decreases |
| Lifecycle rules | The commit |
| A condition whose date equals Last-Modified | Unmodified, unless an earlier state of the key may have had that second |
| A condition with any other date | The commit |

A multipart upload starts at its creation, and a PUT, copy or form when the gateway begins to read its body. An append has one date, as before.
The lag is stored only from cluster version 2, because 0.3.0 cannot decode it in an index block.

| Rejected option | Reason |
| --- | --- |
| Store the date in the attributes | Each listed object would need a parse, and objects with equal metadata would no longer share them |
| Take a PUT's start from `received_s` | A gateway raises that when it [confirms the time](suspended-owner-dates-writes-early.md) for an owner on its own host |
| Count every upload to a missing key as sharing its second | Such objects would never get 304 for their own date |

**Cost.** One varint for an object whose upload crossed a second, and none for others. As in S3, an object can appear with a date in the past, so a program that selects new objects by date must allow for its longest upload.

**Limit.** A date identifies a state only if the owner knows of every earlier state with that second. It has the key's state at the creation of a multipart upload, and the object or tombstone at the commit.
0.4.0 missed another object that was written in the upload's first second and deleted during it, if the key's mark of that deletion, which lasts 30 minutes, was gone at the commit.
Since 0.5.0, an upload to a missing key that lasts that long counts as sharing its second. Its own date then gets 200 or 412. The ETag is not affected.

**Tests.** `test_aws_sync_uploads_a_change_during_the_previous_upload` with both kinds of upload, and `MutationPlanTest.Upload*` and `SlowPut*`.
