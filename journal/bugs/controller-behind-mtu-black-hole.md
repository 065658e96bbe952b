# A controller whose link dropped large packets completed no failover

**Found** by applying [a gateway's fault](owner-behind-mtu-black-hole.md) to the other roles. The second case was found by reading the code.

**Symptom.** The controller's link dropped packets above 1,400 bytes, and an owner was killed. Its range stayed unassigned for the 30 s of the fault, although a standby was healthy. This happened in two cases:

1. The controller was active when the fault began. It logged the reassignment, which never completed.
2. It won an election during the fault, and logged `cannot load the cluster from etcd` every 5 s.

**Cause.** Heartbeats, probes and renewals of the term fit in a small packet, so no rule made it resign. The second case had no rule at all: those for resigning applied only after the load.

**Fix.**

1. Each second, a controller that has standbys has three targets of different failure domains echo 10,000 bytes. If most echoes fail, it asks the standbys to try the same targets (`kEchoPeers`).
   If most answer one standby, the time counts toward the existing resignation, whose timeout doubles. A congested controller skips the check, because the next one would be congested too.
2. A controller resigns if its load has failed for `isolation_timeout` while every renewal succeeded.

| Option that was not built | Why not |
| --- | --- |
| Pad the renewal of the term | It tests only the link to etcd, and enlarges every revision of the leader's record |
| Resign when an assignment takes long | A slow etcd or slow gateways would make every controller resign in turn |
| Resign on its own failed echoes | The targets' links may be the faulty ones |
| Send echoes only during a failover | Registrations and the map need large messages too |

**Measured** with real processes, one run each. In the first case the whole test, from the first request to the PUT after the kill, took 5.2 s. In the second, a PUT succeeded 6.1 s after the kill.
With 2, 5, 10 and 20% loss between all nodes but etcd, for 40 s each, the echoes caused no resignation.

**Cost.** Three echoes and one read of etcd per second, and one new RPC between controllers. The only controller also resigns after such a load, which delays its next attempt by `election_timeout`.

**The path to etcd.** An independent tester (a model) of that fix dropped large packets only there, during a term, and no failover followed in 41 s.
The same check now also fails if etcd answers a small read, but not one of 10,000 bytes. A large comparison in each renewal was rejected, because etcd's log would keep it.
That also ended the tester's case in which two of the three sampled targets had the fault too.

**Tests.** `test_failover_while_controller_link_drops_large_packets`, and in `ResignationTest`: `ControllerWhoseLinkDropsLargePacketsResigns`, `ControllerThatCannotLoadTheClusterResigns` and `ControllerKeepsItsTermIfNoStandbyDeliversMoreLargePackets`.

## What remained in 0.3.0

If a second controller has the fault and wins the next term, it resigns only after its load has timed out, which takes 5 s. With a paused owner, the tester's four reruns then waited 6.1, 6.1, 7.3 and 10.7 s.
A shorter timeout would also end the slow load of a large cluster, so it was not tried. `SecondControllerWhoseLoadTimesOutResignsInTime` is the expected failure.

## Fixed in 0.4.0

With the [failure detector of 0.4.0](../link-failure-detector.md), a standby takes over only if its own large probes succeed, and a load that has taken 2 s counts as a failed link to etcd.
The load itself has no timeout. `SecondControllerWhoseLoadTimesOutResignsInTime` passes.
