# A copy onto its own key undid other mutations

**Found by** independent testers (models) of the guards and of the ranges.

**Symptom.** An SDK changes metadata by copying an object onto itself, from 8 MiB with UploadPartCopy. An append, PUT or DELETE that was
acknowledged before Complete was undone: a trip lost its last append in 8 of 10 trials. A single CopyObject recreated a key that was
deleted meanwhile, and reopened it, in 15 of 24 trials.

**Cause.** A part recorded that it was a self-copy, but not what it had read. `check_conditions` skipped `if_unchanged` for a missing key, and
did not compare the closed state.

**Fix.** A part stores a fingerprint of its source's version, size, date, closed state and attributes, and Complete compares it under the key's lock.
The source's `ObjectInfo` itself would take up to 32 KiB for each of 10,000 parts. `if_unchanged` uses the same fingerprint, and fails for a missing key.

The fingerprint does not cover an append between the SDK's HEAD and its first part. So for a trip, open or closed, a copied part must include the last byte, unless
Complete names the ETag in `If-Match`. Comparing only the total size was rejected: a client that emulates an append, by a copied and an
uploaded part, could still replace the unseen bytes. Such a client also extended closed trips, and now gets 409.

**Other operations that read and then replace.** Tags and holds are merged under the key's lock. Bucket settings change by CAS. Lifecycle deletions use `if_unchanged`. Closing
by a retried append is conditional on the ETag. A retried append's hold was not conditional: see [hold-without-permission.md](hold-without-permission.md).

**Cost.** Truncating a trip by UploadPartCopy needs `If-Match`. A self-copy whose parts version 0.2.0 stored [must start again](upgrade-fails-self-copy-silently.md). An object that was never
a trip can still be truncated, as in S3, which [can hit a concurrent PUT](self-copy-truncates-put.md).

**Tests.** `tests/integration/test_s3_self_copy.py`, and `MutationPlanTest.SelfCopyFailsOnceItsSourceIsClosedOrDeleted`.
