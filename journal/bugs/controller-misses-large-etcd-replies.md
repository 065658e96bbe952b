# A controller that receives no large packets from etcd keeps its term (open)

**Found by** an independent tester (a model) on real processes, and again by the simulator's [lasting faults](../lasting-faults.md). No data is lost.

**Symptom.** Packets above 1,400 bytes are lost from etcd to the active controller, in that direction only. The health is `ok` until a gateway fails, whose ranges then stay `unassigned` although the standbys are healthy.

**Cause.** The probe of etcd is a large request with a small reply, and the renewals are small too. An assignment reads the roots, whose reply never arrives, and failed assignments do not count as a failed link.

**Not fixed.** A probe with a large reply ended the scenario's failure in an experiment, which confirms the cause. Its side effects were not examined.

**Test.** `ControllerThatMissesLargeRepliesOfEtcdKeepsItsTerm` in the simulator is the expected failure.
