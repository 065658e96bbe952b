# A controller that reached only the targets and etcd kept its term

**Found by** an independent tester (a model) of the [check of the controller's links](controller-keeps-term-without-nodes.md).

**Symptom.** While the active controller had no link to the gateways and the standbys, a crashed gateway's ranges did not fail over.

**Cause.** Only a standby's answer proved a failed link, and the targets alone are most of the nodes.

**Fix.** Hearing no gateway while a standby is silent also counts as a disconnection. Such a controller can assign no range, so a needless resignation costs little.

**Test.** `ResignationTest.ControllerThatReachesOnlyTargetsResigns`.
