# A healthy gateway stays excluded while the only other one cannot reach etcd (open)

**Found by** an independent tester (a model) on real processes, and again by the simulator's [lasting faults](../lasting-faults.md). No data is lost.

**Symptom.** The links of one gateway of two fail and return five times. The other then loses etcd. Requests wait for up to 32 s, until the hold of the healthy gateway ends.

**Cause.** `is_dispensable` accepts any other usable gateway, and `FailureDetector::make_link_graph` calls a gateway usable although it has `lacks_coordinator`.

**Not fixed.** Not counting gateways without etcd in `is_dispensable` ended the scenario's failure in an experiment, which confirms the cause. Its side effects were not examined.

**Test.** `HeldGatewayOutlastsTheUsableOne` in the simulator is the expected failure.
