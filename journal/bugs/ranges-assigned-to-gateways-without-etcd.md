# A failover assigned ranges to gateways that could not reach etcd

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** With three of five gateways partitioned from etcd only, a crashed gateway's range went to each in turn, with doubling stall timeouts, and appends still waited after 45 s.

**Cause.** The controller did not know whether a gateway reaches etcd, and preferred those three because they were idle.

**Fix.** Each gateway process reads one key per second, and reports two consecutive failures in its heartbeats. Such a gateway gets ranges only if no other can, loses a stalled range after 1 s instead of 7 s, and appears in the status as `etcd_unreachable`. The controller ignores the reports until its own renewals have succeeded for 4 s, so that the first gateway to notice the end of an etcd outage does not get every range. A first version of the test expected such a gateway to lose a range that still served; it keeps it, because closing a range needs etcd too.

**Tests.** `GatewaysWithoutEtcdTest`.
