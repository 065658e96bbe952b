# A controller that could not do its work kept its term

**Found by** three independent testers (models): of upgrades, of access control and of the operator's procedures.

**Symptoms.** Two healthy standbys stayed idle, and requests failed for as long as the fault lasted, when the active controller
- could not be reached after a planned stop of all nodes, or had a wrong cluster secret;
- lost its links to four of six targets, which it recorded as lost, or to all gateways;
- could not open connections, so that no assignment reached its owner.

In the opposite case, the crash of eight of nine gateways made three controllers resign in turn, and failover took 12 to 14 s.

**Cause.** The only reason to resign was hearing fewer than half of the expected nodes. That count cannot tell a failed link from a failed node, ignores roles and outgoing calls, and expected nobody after a planned stop or the grace period, so 0 of 0 was a majority. Its timeout doubled with each resignation.

**Fix.**
- A controller that hears no node resigns after the isolation timeout, which then never doubles, and does not count that time toward a target's grace period. One that resigned the previous term defers to the others, so that all three get a turn.
- `ConnectivityCheck` has the standbys probe the nodes that the active controller does not hear, or that an assignment did not reach. If a standby reaches one that the controller is not connected to, the controller resigns, and meanwhile does not time that target out unless a gateway reports it too. This timeout doubles, because each controller may lack some link. The status shows `controller_unreachable`.
- If the standbys confirm that the silent nodes are down, the controller keeps its term.
- A refusal by a standby now carries the last other error, such as a wrong secret or protocol version, to the status and the nodes' logs.

A takeover that the standbys start was considered, because it would also depose a controller of an old version. It was not built: a standby cannot tell from its own view whether it would do better. So an old controller still has to be stopped.

**Open in 0.3.0.** If no standby reaches the targets either, or none runs, the controller still declares targets down that the gateways reach. An attempt had one gateway probe them too, and kept those up. Its scenario passed, but `DeterminismTest` failed, probably because the reply was a protobuf map, and `ControlPlaneTest` counted a fifth failover, which was not diagnosed. It was withdrawn. `LastControllerDeclaresNoTargetDownThatGatewaysReach` is the expected failure.

After the crash of eight of nine gateways the term no longer changes. On a machine with a load of 40 to 60, the longest waits were 5.9 s and 14.0 s, and 7.6 s with the withdrawn attempt. See [the likely cause](repeated-wait-for-crashed-gateways.md).

**Cost.** While no gateway or target runs, the controllers change terms about every 2 s. While a node is silent, each controller sends up to eight probes per round of 250 ms or more.

**Tests.** `ResignationTest`, and the `Controller*` scenarios of `PartialPartitionTest`.

## Fixed in 0.4.0

With the [failure detector of 0.4.0](../link-failure-detector.md), a silent target stays up while gateways reach it, and `LastControllerDeclaresNoTargetDownThatGatewaysReach` passes.
The takeover by a standby has replaced every resignation: the active controller stores its failed links in etcd, so a standby can tell whether it would do better.
