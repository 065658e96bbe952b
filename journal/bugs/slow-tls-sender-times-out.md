# Over TLS, a sender above the minimum rate timed out

**Found by** an independent tester (a model) of the S3 clients and limits.

**Symptom.** An append at 200 or 400 B/s got 400 `RequestTimeout` with TLS, and succeeded without it. The documented minimum is 4 KiB in 30 s, or 137 B/s.

**Cause.** Only decrypted bytes counted as progress, and a TLS record of 16 KiB is decrypted when its last byte arrives.

**Fix.** At a timeout, the ciphertext of an incomplete record counts too. It is capped at one record, so that records without data cannot keep a request open.

**Rejected.** 120 s per 16 KiB with TLS is simpler, but keeps every silent sender four times as long.

**Cost.** A peer that falls silent within a record can time out after two timeouts instead of one.

**Test.** `SlowTlsSenderTest`.
