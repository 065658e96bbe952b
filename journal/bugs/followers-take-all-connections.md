# The followers of one credential took all connections of a gateway

**Found by** an independent tester (a model) of the clients.

**Symptom.** One credential followed a silent trip on 16,384 connections. Every other client's append got 503 for as long as they stayed, and the gateway remained ready.

**Cause.** A follower that waits counts toward neither the requests nor the memory, which are the limits that credentials share.

**Fix.** Followers get three quarters of `max_connections`, and one credential 15/16 of those, as with the other limits. A further one gets 503.

**Cost.** By default, one credential has at most 11,520 followers per thread.

**What remains.** Idle connections that have sent a valid signature are not counted by credential. The follower of a silent trip whose client has vanished stays until an append or the expiry of its credentials.

**Tests.** `test_followers_leave_connections_to_other_requests` and `FollowerLimitTest`.
