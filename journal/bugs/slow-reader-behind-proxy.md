# A steady, slow reader is disconnected behind a proxy (open)

**Found by** an independent tester (a model) of the S3 clients.

**Symptom.** Behind either documented proxy, an application that reads a GET of 64 MiB at 8 or 16 KiB/s over loopback gets only 4 to 9 MB, and then a close. That happened in 11 of 12 downloads.
At 24 KiB/s it happened in one run of the script, and at 32 KiB/s in none. Direct readers completed 6 of 6. No wrong bytes are returned.

**Cause.** The gateway logs "peer accepted no bytes for 30s". Inferred, not traced: the proxy's send buffer grows to 4 MiB, and Linux reports it as writable only when a third is free.
Until then the proxy reads nothing from the gateway, which cannot distinguish that from a stalled reader.

**Attempts.**

- `net.ipv4.tcp_notsent_lowat=131072`, in one run with HAProxy in a network namespace: 16 KiB/s and more completed, but 8 KiB/s still failed. It only moves the limit, and is a setting of the whole host.
- A longer timeout for requests with `X-Forwarded-For` was not built. Any client can send that header, and a stalled reader would hold its buffers and its admission for that much longer.

**Workaround.** Read in ranges of up to 1 MiB, which fit in the buffers, or resume with `Range` and `If-Match`.

**Test.** `test_steady_slow_readers_stay_connected_behind_proxies` is expected to fail.
