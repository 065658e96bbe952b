# An independent check of failure detection

An independent tester (a model), who wrote none of the code, checked the [failure detector](link-failure-detector.md) and the handling of
[slow etcd members](slow-etcd-members.md) on real processes. The control was the binary of 0.3.0. In 186 runs with 3.5 million requests, nothing acknowledged was
lost and no answer was wrong. The check found four faults of detection. Three are fixed, and the fourth is now rarer.

## Method

Each run started a new cluster of 3 gateways, 6 targets and 3 coordinators in its own network namespace, with `tests/support/partitions.py`. `bench fleet` ran the fault tests' load at
150 operations/s and recorded every request. One fault lasted 16 to 40 s, while the status was read every 0.7 s. The run ended when the health was `ok` again, with the
generator's audit of all objects and `bench check`. Eleven runs had 8 targets at a fill of 80 or 85%.

- For loss and MTU faults, the interface had an MTU of 1,500 and no segmentation offload, so nftables dropped single packets.
- A duty cycle alternates SIGSTOP and SIGCONT, with pauses of 90 to 1,500 ms.
- With most faults of a controller or an etcd member, a range's owner was killed or paused 1 s later, because requests do not otherwise need them.
- Four or five runs shared four cores of a machine with 32, whose load was 60 to 150. The build had `-O1`, and the control was optimized.

130 runs used 0.4.0, 24 used 0.3.0, and 32 mixed them by role or by node. The detector changed during the check, and 24 runs were repeated after the last fix.

## The promises

| Promise | Result |
| --- | --- |
| P1 to P3, and no stale answer | Held in all runs |
| No wait exceeds 10 s while one gateway, target, controller or etcd member is dead, paused, slow, lossy or cut off, or a failure domain is | Held, apart from three mixed runs on overloaded cores. An etcd leader that drops large packets is a known issue |
| Service resumes within 10 s of the last start | Held. After SIGKILL of all 15 processes, the health was `ok` 1.3 s after the last start. The starts took 11 s |
| Only the faulty node is excluded | Finds 1 and 4 |
| A silent target stays up while gateways reach it | Find 2 |
| A better connected standby takes over | Find 3 |
| The status names the node and its links | Held: each link in `peer_unreachable` had a faulty end. Two imprecisions are under "What remains" |
| Saturation excludes nobody | Held for 60 s and 40 s of a closed loop with 16 connections |

Not checked: 30 minutes of saturation, a load of 70% of the peak, slow drives, loss of unflushed writes, TLS, and more than 15 processes.

## Waits

The figures are the longest wait of any request in any of the runs, in seconds.

| Faulty part | Killed or paused | Duty cycle | 5 to 40% loss | Large packets dropped | Cut off, mostly one way |
| --- | --- | --- | --- | --- | --- |
| Gateway | 1.1 | 2.2 | 3.9, and 6.7 before a retransmitted probe counted as failed | 2.4 | 2.4 |
| One or two targets | 0.3 | 0.7 | 0.3 | 0.3 | 0.3 |
| Failure domain of two targets | | | 0.3 | 0.3 | 0.3 |
| Active controller | 2.8 | 4.3 | 4.4 | 2.7 | 2.8 |
| etcd's leader | 2.3 | 2.2 | 3.3, at up to 20% | 3.3 | 1.2 |
| A host with a gateway, a target and the active controller | | | 4.1 | 3.7 | |
| The same with etcd's leader | 6.1 | 4.5 | 9.7 | 11.0, and 17.8 before find 3 | 7.2 |
| The same in 0.3.0 | 5.3 | | | 10.5 | 6.0 |

Nine runs at 85% full waited at most 3.9 s, and a restart of all gateways 0.3 s. With 10% loss on one of two gateways, 0.3.0 declared the healthy one
unreachable and waited 18.5 s. In two runs, 0.4.0 excluded only the right one, and waited 2.3 and 2.6 s.

Of the mixed runs, 29 waited at most 5.6 s. Three with 20% loss on an old gateway waited 10.0 to 14.9 s, which looked like a regression. But the simulator was
running on the same cores, and the throughput stayed low after the exclusion. Seven repetitions with a lossy old gateway, on quieter cores, waited 1.8 to 3.2 s.

## Finds

1. **A lossy gateway had the healthy nodes excluded.** At 20% loss, both other gateways and four of six targets were excluded for up to 1 s, and all ranges went to the lossy one. 0.3.0 excluded
   no healthy node. The cross-check had ended while that gateway missed heartbeats. On its return, its failed links counted without confirmation because it was excluded, and no other
   link had a result yet. Such a link now only prolongs the exclusion. The first attempt at a test passed without the fix: when all of its links fail completely, the gateway
   is selected too, and the selections of its peers are withdrawn. `LinkFailureTest.ExcludedGatewayThatMissesHeartbeatsBlamesNoPeer` therefore uses partial loss.
2. **A target that only the controllers missed was `down` after 8 s**, and in 0.3.0 after 3 s. A TCP connection that times out has the error code of a refused one, which the controller took as the exit of the process.
   The simulator's connections do not time out that way, so its test had passed. The witnesses' result now prevails: `PartialPartitionTest.FailedConnectionDeclaresNoTargetDownThatGatewaysReach`.
3. **A controller whose host dropped large packets kept its term**, and requests waited until the fault ended. 0.3.0 replaced it. The controller sampled the gateway and the target with the lowest ids, which were on its own host,
   so every standby had two failed links against its one. It no longer samples excluded nodes: `LinkFailureTest.ControllerThatReachesOnlyItsOwnHostIsReplaced`.
4. **Loss on all links excluded healthy nodes**, from 1% on. The detector's author then made the estimate of the background loss remember 3 s.

| Loss on all links | 0.3.0 | Before that change | After it |
| --- | --- | --- | --- |
| 1% | | 0.3 s, with an exclusion | 0.4 s, without one |
| 3% | 2.0, 2.7 and 3.0 s, without exclusions | 2.5, 5.3 and 7.8 s, all with exclusions | 4.7 s without one, and 1.6 s with one |
| 5% | 7.9 and 8.8 s, without exclusions | 10.9 and 13.0 s, both with exclusions | 6.7 s without one, and 11.8 s with four |

## The changed tests

No limit of an existing fault test on real processes was raised, and every former expected failure now asserts the correct behavior. These replacements differ:

| Test | Change | Judgment |
| --- | --- | --- |
| `LargePacketMonitorTest.DoesNotReportOverloadedOwner`, with delays of 0.5 to 5 s, and `DoesNotReportBriefStallOfBulkLane`, of 1.5 s | `LinkMonitorTest` tolerates 250 ms and 400 ms | **Weaker, by design.** Probes no longer share a connection with reads, and an owner that answers them that late is now excluded. `FalseFailoverTest` still covers a backlog of reads |
| `ReportsNothingIfItsOwnLinkDropsEchoes` | The controller decides | Covered by `LinkFailureTest`, which allows only the faulty gateway's exclusion |
| `ReportsNothingAfterItsOwnLinkIsRepaired`, for 79 durations | Deleted | **Not covered.** No test repairs the links of one gateway at different times. After a real repair, only find 1 excluded healthy nodes |
| `PacketLossTest.GatewayLosesItsRangesAndItsVote` | Half of all probes fail, instead of single links for 1 s; 6 s to lose the ranges | As strict about the peer, and it adds the loss that spares the controller. Late heartbeats with brief failures now exclude nobody |
| `RecoveredGatewayReplacesAStarvedOneBeforeItsExclusionEnds` | `RangesFollowWhenTheLossMoves` | **Partly covered.** The second fault is now loss, not starvation |
| `NoRangeReturnsToGatewayThatStillStalls`, an expected failure | The stalling gateway also drops large messages | It now matches its known issue. Ranges still return after 30 s to a gateway that stalls without a failed link |
| `TargetPartitionTest` | Expects no exclusion, and the link in the status | The same limits on waits and on 507 |
| `FillDoesNotRiseDuringTheDrain` | Skips 300 ms, with a tolerance of 0.02 instead of 0.1 | Stricter |
| The simulator's partitions | A quarter of them now lose packets or large messages | More kinds of fault, and each seed has another schedule |

## What remains

- At 5% loss on all links, needless exclusions can lengthen a wait beyond 10 s. A [later rule](link-failure-detector.md#tuning-on-real-tcp) made them rarer.
- A lossy gateway or target replaced a healthy controller in 3 of 33 runs, and also once in 0.3.0. The new term forgets the exclusions for 1 to 2 s.
- For under 1 s after a node pauses, the status can show `controller_unreachable` for it. A controller that is cut off together with etcd's leader lists all other nodes as down until it is replaced, as in 0.3.0.
