# A steady, slow reader was disconnected behind a proxy

**Found by** an independent tester (a model) of the S3 clients.

**Symptom.** Behind either documented proxy, an application that reads a GET of 64 MiB at 8 or 16 KiB/s over loopback gets only 4 to 9 MB, and then a close. That happened in 11 of 12 downloads.
At 24 KiB/s it happened in one run of the script, and at 32 KiB/s in none. Direct readers completed 6 of 6. No wrong bytes are returned.

**Cause.** The gateway logs "peer accepted no bytes for 30s". Inferred, not traced: the proxy's send buffer grows to 4 MiB, and Linux reports it as writable only when a third is free.
Until then the proxy reads nothing from the gateway, which cannot distinguish that from a stalled reader.

**Attempts in 0.3.0.**

- `net.ipv4.tcp_notsent_lowat=131072`, in one run with HAProxy in a network namespace: 16 KiB/s and more completed, but 8 KiB/s still failed. It only moves the limit, and is a setting of the whole host.
- A longer timeout for requests with `X-Forwarded-For` was not built. Any client can send that header, and a stalled reader would hold its buffers and its admission for that much longer.

**Fix (0.4.0).** The timeout was short because it also bounded memory. The two are now separate:

- The response to an authenticated request may stall for 10 minutes. Other clients keep 30 s. The documented proxies get the same timeout, because their own, of 1 and 2 minutes, came next.
- A GET whose client has not taken a batch for 10 s discards its read-ahead, returns that share of the thread's budget, and later starts slowly again. The check is part of the renewal of its lease, so it needs no timer.
- The batch that is being sent stays, and so does the request's admission, which accounts for it. When that budget runs out, stalled clients are evicted first, as before.

Releasing that last batch too was rejected: a cancelled write has sent an unknown prefix, so every response would have to be written in small pieces.

**Cost.** A client that stalls repeatedly has up to 6 MiB read twice per stall. A vanished client holds its connection and its lease for 10 minutes instead of 30 s. A lease still ends when space is short.

**Limit.** With a send buffer of 4 MiB, a reader behind a proxy needs about 2.3 KiB/s (calculated).

**Tests.** `test_slow_readers_stay_connected_behind_proxies` reads at 8 KiB/s for 65 s, and then compares the rest. It replaces an expected failure that looked only for the log message, and would have passed for any other timeout.
In one run of 420 s, all four of its downloads completed too. `StalledReaderTest` covers the budget.
