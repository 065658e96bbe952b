# At the connection limit, HAProxy aborted every transfer

**Found by** an independent tester (a model) of the S3 clients.

**Symptom.** With 60 clients and two gateways of 20 connections, no download completed behind the documented HAProxy, against 240 without it.

**Cause.** A connection above `max_connections` got 503 whatever its request, so the health check failed. Since [the fix for paused gateways](paused-gateway-behind-proxy.md),
HAProxy then closes the gateway's sessions, whose retries fill the next gateway.

**Fix.** The server passes a health check on such a connection to its handler, and closes the connection afterwards. Removing `shutdown-sessions` would bring back the stall
at a paused gateway, and would still take a working gateway out of service.

**Cost.** A proxy keeps sending new connections to a full gateway, which answers 503.

**Test.** `test_full_gateway_is_ready`.
