# A PUT with a late body undid a later write

**Found by** an independent tester (a model) of the [fix for busy proxies](busy-proxy-skips-close-wait.md).

**Symptom.** On a link with a round trip of 220 ms, packets were dropped for 1.4 s after `100 Continue`. The client timed out, and its retransmitted body replaced a later PUT in 6 of 6 cases.

**Cause.** After a slow body, the gateway [waited for the close](late-mutation-behind-its-close.md) for a tenth of that time. How late a close follows depends on the round trip, not on the delay.

**Fix.** It always waits 0.3 s.

**Cost.** An upload that takes over 0.5 s takes 0.3 s longer.

**Test.** `test_late_body_does_not_replace_a_later_put`.
