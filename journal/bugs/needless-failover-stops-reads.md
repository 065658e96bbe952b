# A partitioned target causes a needless failover, which makes open trips unreadable (open)

**Found by** an independent tester (a model) on real processes, and again by the simulator's [lasting faults](../lasting-faults.md). No data is lost.

**Symptom.** One target of three loses its links to all gateways during appends. The range fails over although no gateway has failed, and the keys that were being written [cannot be read](failover-needs-three-domains.md) until the target returns. The simulator shows the same with a slow target or link.

**Cause.** Until the target is excluded, the owner counts as partitioned, so `partitioned_stall_timeout` (1 s) applies. That is shorter than the cross-check which would show that no gateway reaches the target.

**Not fixed.** Applying the short timeout only to an owner without etcd ended the scenario's failure in an experiment, which confirms the cause. Its side effects were not examined.

**Test.** `PartitionedTargetCausesAFailoverThatStopsReads` in the simulator is the expected failure.
