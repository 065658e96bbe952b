# A complete upload by ffmpeg was discarded

**Found by** an independent tester (a model) who tried the clients of other stores' bug reports.

**Symptom.** `ffmpeg -method PUT` to a presigned URL of a new key exited with 0, but 9 of 10 uploads got 503 and were not stored. One of over 4 MiB got 411.

**Cause.** ffmpeg closes its connection after the last byte, and a close abandoned every mutation. A body of undeclared size was buffered, and so had a low limit.

**Fix.** A presigned PutObject ignores the close until its owner has said that it could undo something, which the [key's mark](../key-marks.md) decides. Every other request is still refused
once its close is visible. A PUT or part of undeclared size is staged like a form upload, one request ahead. An append is still buffered, because its retry is recognized by its size.

**Result.** With ffmpeg 9.0.2, videos of 137 KB and 6.5 MB were stored in 10 of 10 uploads directly, and in 10 of 10 through HAProxy. The documented nginx drops a request whose client has closed: 0 of 10.

**Tests.** `tests/integration/test_s3_unsized_upload.py`.
