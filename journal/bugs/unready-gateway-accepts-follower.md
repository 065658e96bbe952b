# An unready gateway accepted a follower, and aborted it at once

**Found by** an independent tester (a model) of the clients, as a lead: a gateway with a broken link appeared to answer 200 and then close the connection. The code confirmed it.

**Cause.** A partitioned, halted or departing gateway ends its followers, but checked that only after it had sent the response head. SDKs and proxies retry a 503, and not a started body.

**Fix.** The same check precedes the head, and answers 503.

**Test.** `AuthenticationTest.UnreadyGatewayRefusesAFollowerBeforeTheResponseHead`. The partition itself was not repeated on real processes.
