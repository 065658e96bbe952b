# Behind nginx, one GET with large metadata took all gateways out of service

**Found by** an independent tester (a model) of the connectors. An object with 2,000 bytes of metadata got 502 on every GET, and other clients'
appends failed for 7 to 10 s.

**Cause.** The response head exceeded nginx's default buffer of 4 KiB. nginx counted each retry as a failure of another gateway, until none was left.

**Fix.** Both configurations have buffers of 128 KiB, and HAProxy's allows 2,048 headers: the new test showed that its defaults refuse large
heads too. Any request that fails at every gateway, such as one that times out, could cause the same outage. So nginx lists each gateway again
as a `backup` that it never marks as failed.

**Tests.** `test_largest_heads_pass` and `test_nginx_serves_after_every_gateway_has_failed` in `tests/fault/test_proxy_faults.py`. Both fail without these settings.
