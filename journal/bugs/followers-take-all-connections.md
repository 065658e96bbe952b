# The followers of one credential took all connections of a gateway

**Found by** an independent tester (a model) of the clients.

**Symptom.** One credential followed a silent trip on 16,384 connections. Every other client's append got 503 for as long as they stayed, and the gateway remained ready.

**Cause.** A follower that waits counts toward neither the requests nor the memory, which are the limits that credentials share.

**Fix.** Followers get three quarters of `max_connections`, and one credential 15/16 of those, as with the other limits. A further one gets 503.
Nothing is sent to the follower of a silent trip, so one whose client had vanished also kept its share for ever. Accepted sockets now have TCP keep-alive, which ends such a connection after 3 minutes.

**Cost.** By default, one credential has at most 11,520 followers per thread.

**What remains.** Idle connections that have sent a valid signature are not counted by credential.

**Tests.** `test_followers_leave_connections_to_other_requests`, `test_gateway_probes_the_connection_of_a_silent_follower` and `FollowerLimitTest`.
