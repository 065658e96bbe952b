# Ranges kept returning to a gateway whose link to etcd or the targets dropped large packets

**Found** by an independent tester (a model) of [the fix for MTU black holes](owner-behind-mtu-black-hole.md), which tests only the links between gateways.

**Symptom.** Some range was stalled for nearly the whole fault of 45 s, and the gateway was never reported.

**Cause.** The checks of those links used small requests, so only `stall_timeout` removed a range, and nothing remembered its owner.
The balancer then moved another range to the idle gateway. With two faulty gateways, a range alternated between them, after 7, 14 and 28 s.

**Fix.**

- The gateway's periodic check of etcd has 10,000 bytes, so `etcd_unreachable` applies.
- Other gateways are preferred to one that has lost a stalled range, for 30 s, which doubles up to 16 minutes. The same applies while a range has stalled there for half of `stall_timeout`.
  It takes no range away, and is ignored if it applies to most gateways.

| Faulty links | Longest wait in each run, before | With the preference only | With both |
| --- | --- | --- | --- |
| One of three gateways, to etcd | 22.4, 24.3, 8.7 s | 18.6 s | 1.5, 3.9 s |
| One of three gateways, to the targets | 10.9, 15.0 s | 7.8 s | 10.8 s |
| Two of five gateways, to the targets | 30.3, 39.7 s | 7.2 s | 14.4, 11.7 s |

The machine's load average was 40 to 90. The last two columns differ only by chance for the targets' links. A run without a fault had no failover.

**Cost.** Each gateway sends etcd 10,000 bytes per second. After a stall with another cause, a healthy gateway gets no further range for 30 s.

**Tests.** `FailoverTest.AvoidsGatewaysWhoseRangesStall` and `test_gateway_whose_link_to_etcd_drops_large_packets`.

## What remained in 0.3.0

A gateway that loses large packets only to the targets is not reported, and stays ready. Its ranges stall for 7 s, and so does each range that it gets after the preference has ended.
Clients that also retry on that gateway waited over 10 s. `FailoverKnownIssueTest` is the expected failure.

Reporting a target that answers no echo as unresponsive was rejected without building it: a backlog of reads also delays echoes, and such reports cause votes against targets and failovers after 1 s.
The check of etcd has a small reply, so it misses a fault of only that direction.

## Fixed in 0.4.0

The [failure detector of 0.4.0](../link-failure-detector.md) probes each suspected target with large messages on their own connection, and keeps the gateway excluded until its probes succeed.
The tests are `LinkFailureTest.OwnerThatLosesLargeMessagesToTargetsIsExcludedUntilTheRepair` and `FailoverTest.NoRangeReturnsToGatewayThatStillStalls`.
The latter used to stall a gateway without any fault of its links, which nothing could tell from a gateway that has recovered. It now drops the large messages too.
