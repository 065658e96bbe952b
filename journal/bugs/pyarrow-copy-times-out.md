# pyarrow's copy of a large trip times out (open)

**Found by** an independent tester (a model) of the S3 clients.

**Symptom.** `S3FileSystem.copy_file` of a trip of 1,400 MiB failed after three attempts, 2 of 2 times. No copy was made, and nothing was lost. With `request_timeout=120` it succeeds.

**Cause.** pyarrow gives up after 3 s without a byte. A copy responds only once it has committed, and this one needs 3.4 s of CPU for its MD5.

**Not built.** Amazon S3 sends status 200 early, and then white space. Every later error, such as a 412 or a 503, would then arrive in the body of a 200, and a client that checks only the status would delete the source of a failed move.
That is worse than a clear failure.

**Test.** `test_slow_copy_sends_a_byte_within_pyarrows_timeout` is the expected failure. It delays the copy by pausing the targets.
