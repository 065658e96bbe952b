# 64 idle connections made /health answer 503

**Found by** an independent tester (a model) of access control.

**Symptom.** With 64 silent connections to `metrics_listen`, a healthy node refused `/health`, `/ready` and `/metrics`.

**Cause.** At its limit of 64, the server refused the new connection.

**Fix.** The monitoring port and the status page close the connection whose last request ended earliest instead, whatever its state, so stalled
requests cannot hold the slots either. A higher limit would only have moved the problem. The S3 port needs [another rule](idle-connections-fill-s3-port.md), because its requests are long.

**Tests.** `HttpServerFairnessTest.NewConnectionEvictsTheOldestSilentOrStalledOne`, and `test_idle_connections_do_not_block_the_health_probe`
in `tests/integration/test_access_control.py`.
