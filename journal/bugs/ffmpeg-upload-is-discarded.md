# A complete upload by ffmpeg was discarded

**Found by** an independent tester (a model) who tried the clients of other stores' bug reports.

**Symptom.** `ffmpeg -method PUT` to a presigned URL of a new key exited with 0, but 9 of 10 uploads got 503 and were not stored. One of over 4 MiB got 411.

**Cause.** ffmpeg closes its connection after the last byte, and a close abandoned every mutation. A body of undeclared size was buffered, and so had a low limit.

**Fix.** A presigned PutObject ignores the close until its owner has said that it could undo something, which the [key's mark](../key-marks.md) decides. Every other request is still refused
once its close is visible. A PUT or part of undeclared size is staged like a form upload, one request ahead. An append is still buffered, because its retry is recognized by its size.

**Result.** With ffmpeg 9.0.2, videos of 137 KB and 6.5 MB were stored in 10 of 10 uploads directly, and in 10 of 10 through HAProxy. The documented nginx drops a request whose client has closed: 0 of 10.

**Overwrites and nginx.** A later tester (a model) listed both remainders as bugs. The proposal was to ignore the close if the URL signs `If-None-Match`, but such a late upload would undo a DELETE.
A URL cannot be used before it is signed, though. So an upload with ffmpeg's User-Agent passes if no request that began over 1 s after its URL's signing time has changed the key, and that time is under 30 minutes old and not in the future.
nginx now hides the close of these uploads, and the gateway assumes it. Other clients do not get this proof, because a signer's fast clock can fake it, and their close is exact.
An upload that reuses a URL after the key has changed is still refused: it has the bytes and the close of a late one. HAProxy drops an upload that has closed before HAProxy has connected to a gateway, which a script showed and ffmpeg did not in 5 uploads.

**Tests.** `tests/integration/test_s3_unsized_upload.py`.
