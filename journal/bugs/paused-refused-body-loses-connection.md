# A client that pauses within a large refused body gets a reset (open)

**Found by** a review of the gateway behind HAProxy, by reading.

**Reproduced** behind the documented HAProxy, with an unsigned PUT, once for each case:

| Body | Arrives steadily within 3.2 s | Starts after a pause of 3 s |
| --- | --- | --- |
| 64 KiB | 403 | 403 |
| 4 MiB | 403 | Broken pipe |

**Cause.** The gateway discards at most 1 MiB of a refused body. Above that it answers, and closes the connection after
`kLingerSilenceTimeout`, 2 s without input. A client that reads only after sending sees the reset instead of the 403. The request has no effect.

**Not fixed.** Any timeout has this case, and a longer one lets unsigned requests hold connections for longer.

**Test.** `tests/integration/test_refused_body_behind_haproxy.py`, an expected failure.
