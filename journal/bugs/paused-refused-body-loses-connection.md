# A client that paused within a large refused body got a reset

**Found by** a review of the gateway behind HAProxy, by reading.

**Reproduced** behind the documented HAProxy, with an unsigned PUT, once for each case:

| Body | Arrives steadily within 3.2 s | Starts after a pause of 3 s |
| --- | --- | --- |
| 64 KiB | 403 | 403 |
| 4 MiB | 403 | Broken pipe |

**Cause.** The gateway answers at once if a refused body exceeds 1 MiB. It then closed the connection after 2 s without input, or 30 s in all.
A client that reads only after sending saw the reset instead of the 403.

**Fix.** After the response, the gateway discards the body under the limit of an accepted one, 30 s per 4 KiB.

The first judgement was that this lets unsigned requests hold connections for longer. They could already idle for 120 s, and are the first to be evicted at the connection limit.

**Cost.** A client that ignores the response transfers its whole body.

**Test.** `tests/integration/test_refused_body_behind_haproxy.py`.
