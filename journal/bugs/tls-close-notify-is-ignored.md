# Over HTTPS, an asyncio client's close went unnoticed

**Found by** an independent tester (a model), with aiohttp and aiobotocore.

**Symptom.** An abandoned presigned PUT or DELETE undid a later PUT, although its close directly followed it. Over HTTP it was refused.

**Cause.** asyncio closes with a `close_notify` alert, and sends its FIN only after the server's alert. The gateway polled the socket for a FIN, and decrypted nothing after a request's last byte.

**Fix.** Once a request is complete, `Stream::poll_for_close` decrypts the available input, and keeps up to about 64 KiB of pipelined requests for the next read. It adds no system call unless the socket is readable.
Before the body has been read, only a FIN counts, because no admission would cover those bytes.

**What remains.** nginx with a TLS listener misses the alert too, and has no setting for it. The signing time and the check at the commit still apply there.

**Tests.** `test_close_notify_without_a_fin_counts_as_a_close` and `test_request_that_is_pipelined_over_tls_survives_the_search_for_a_close`.
