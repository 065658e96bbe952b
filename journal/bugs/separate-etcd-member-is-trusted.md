# Nodes trusted an etcd member that had formed a cluster of its own

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** A reinstalled member was started without the `ETCD_INITIAL_CLUSTER` lines. One in three gateways that started then answered 503, "the cluster is halted", and the status never named the member.

**Cause.** `EtcdCoordinator` picked a random endpoint and kept it while it answered. Nothing compared the members' cluster ids.

**Fix.** Before it first uses a member, and after each failure of that member, the coordinator asks all endpoints for their cluster id, and avoids a member that disagrees with most of those that answer. It stops waiting as soon as a majority agrees, so one paused member delays nothing. The status reports such a member as `etcd_member_down`. If only the separate member is reachable, a node still cannot tell.

**Tests.** `EtcdCoordinatorTest.AvoidsMemberThatFormsItsOwnCluster` and `test_runbook_procedure_replaces_a_member`.
