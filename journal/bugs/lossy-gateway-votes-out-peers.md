# One of two gateways lost packets, and voted the healthy nodes out

**Found** by an independent tester (a model) of the core.

**Symptom.** The links of one of two gateways dropped 20% of the packets for 50 s. The healthy gateway and healthy targets were repeatedly `unreachable`, and requests that retried on both gateways waited over 10 s.
[Preferring other owners](ranges-return-to-stalling-gateway.md) did not help, because a vote leaves no other owner.

**Cause.** The only other gateway is a majority, and one failed probe of 600 ms is a vote. The probes failed at random, for too few targets at a time to [suspend the vote](partitioned-gateways-disable-targets.md).
The [exclusion of starved threads](starved-gateway-keeps-ranges.md) applied in one of three runs, to one thread, after 42 s. It follows the mean delay of heartbeats, and only for threads that own ranges.

**Fix.** That exclusion, which removes both the ranges and the vote, also applies to a gateway with both of these symptoms:

- Half of its threads have had three overdue heartbeats within 5 s. One in 5 s then prolongs the exclusion.
- A peer cannot reach it, or it misses a target.

Its guards are unchanged: it needs a replacement with spare capacity, and ends when no other owner is left. A congested controller ignores overdue heartbeats.

| Loss, with two gateways | Longest wait in each run | Failovers |
| --- | --- | --- |
| 20%, before | 14.2, 14.4, 23.0 s | 29, 5, 4 |
| 20%, first version | 4.0, 7.8, 3.3 s | 10, 10, 2 |
| 20%, with the fix | 3.4, 6.8, 5.9 s | 2, 4, 2 |
| 10%; 30%; 100% | 3.2 s; 7.0 s; 4.5 s | 2; 8; 2 |
| 20%, with three gateways | 3.4 s | 2 |
| None | No wait | 0 |

The three runs of a row were concurrent, and the machine's load average was 54 to 100.

**First version.** The exclusion ended at the first 5 s with under three overdue heartbeats, and the gateway then voted its peer out again.
One late thread sufficed, so a single busy thread could have excluded its gateway. So did a report about another gateway, which could have suspended a justified vote.

**A regression.** An independent tester (a model) of this fix got one of two gateways excluded by five short pauses, and then starved the other, which kept every range for lack of a spare.
The exclusion of a thread that has recovered now ends when a starved one has no other spare. That covers the tester's case, with overdue heartbeats. A gateway that is only slow is not noticed while it is the only voter.

**Cost.** A gateway that is excluded by mistake costs a failover, and its capacity and vote for 30 s. Without that vote, the only other gateway keeps its ranges if its own link then drops large packets to its peer.
A new controller has to detect the loss again. The rule does not apply where heartbeats are too far apart for three within 5 s.

**Tests.** `PacketLossTest`.

## What remained in 0.3.0

If the loss spares the gateway's link to the controller, its heartbeats are on time, and it keeps its vote. One such run had 39 failovers and a wait of 12.3 s. `PacketLossKnownIssueTest` is the expected failure.

Suspending the vote of any gateway that has recently missed a target was rejected without building it: one failed link to a target would then prevent the failover of an unreachable owner.

An independent tester (a model) also moved 20% loss from one gateway to the other. The recovered one was readmitted after 5 to 6 s, and 2 of 6 rounds had waits of 10.4 and 11.4 s. No fix was tried, and that case has no test of its own.

## Fixed in 0.4.0

The [failure detector of 0.4.0](../link-failure-detector.md) has no votes. The gateway with the higher loss to the witnesses is excluded, whatever its link to the controller does, and the other returns if the loss moves.
The tests are `PacketLossTest` and `LossyGatewayTest`.
