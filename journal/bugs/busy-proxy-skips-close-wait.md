# Behind a busy proxy, a delayed PUT or DELETE undid a later write

**Found by** an independent tester (a model) of the core.

**Symptom.** One client's packets were dropped for 2 s, so it timed out and closed. TCP then delivered its request, and the close just after it. Behind either documented proxy with other traffic, the request undid a later, acknowledged PUT in 20 of 20 cases. Without a proxy that happened in 9 of 12 cases if the connection's previous request had been slow too.

**Cause.** The gateway [waits 0.3 s for the close](late-mutation-behind-its-close.md) of a mutation whose signing time is old, and had two exemptions. It skipped the wait if the connection had not been idle, which says nothing on a connection that a proxy shares among clients. It also skipped it if the previous request had been equally old, which it took for a wrong clock.

**Fix.** A request with `X-Forwarded-For` gets no exemption for a busy connection. No earlier request excuses an age. Using the lowest age on the connection was considered, and not built: it fails if the first request is the slow one. Turning off the proxies' connection reuse was not built either, because it costs a handshake per request. With the fix, the tester's scripts undo 0 of 38 PUTs.

**Cost.** A mutation that is presigned, or whose client's or gateway's clock is wrong, now waits 0.3 s whenever it comes through a proxy or on a connection that was idle for 0.5 s.

**What remains.** Behind a proxy, or on a new connection, a client's clock that is ahead by the delay, within 1.1 s, hides that delay. The request is then identical to a timely one, so only a wait of 0.3 s in every PUT and DELETE could cover it. That was not built.

**Tests.** `test_delayed_mutation_waits_for_its_close_after_any_earlier_request`. `test_delay_that_a_fast_client_clock_hides_causes_a_wait_for_the_close` is the expected failure.
