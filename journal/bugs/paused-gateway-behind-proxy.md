# Behind a proxy, a paused gateway stalled uploads for a minute

**Found by** an independent tester (a model) of the connectors. With one of three gateways stopped, the example uploader took 61 s through nginx and 51 s through HAProxy.

**Cause.** The kernel accepts connections for a stopped process, and the manual left the proxies' timeouts at their defaults.

**Fix.** HAProxy checks each second, and closes a gateway's sessions after two failed checks. nginx has no health checks, so it times out after 5 s,
which exceeds the 4 s for which a gateway holds a request. The first attempt used 6 s, and one run with boto3's backoff took 9.2 s. Copies, POSTs and DeleteBucket
can take minutes, so they have their own location with a long timeout; at a paused gateway they still wait for the client's timeout.

The uploader keeps boto3's timeouts. One shorter than nginx's keeps nginx from counting the failure, and would end appends on slow links.

**Cost.** Behind nginx, a request or download that gets no byte for 5 s fails, and the client repeats it. HAProxy ends the requests of a gateway that is shutting down once two checks have failed.

**Test.** `test_paused_gateway_delays_appends_for_under_10_s` in `tests/fault/test_proxy_faults.py`. It fails without these settings.
