# The first list of targets includes a spare target, which blocks a rebuild

**Found by** an independent tester (a model) of the [list of targets](../target-list.md).

**Symptom.** A 0.2.0 cluster lost etcd and two of five targets. Its snapshot was restored under 0.3.0, and a replacement started together with the controller.
Every rebuild with `--declare-lost` was then refused, also without the replacement and with an empty etcd, in 3 of 7 runs and 0 of 2 control runs.

**Cause**, by reading. Without a list, `is_target_joining` is false for every target, so `list_registered_targets` [defers nothing while the gateways are stopped](refused-rebuild-lists-spare-target.md).
A replacement that registers before the controller's first tick is stored on all drives, and counts as a third missing failure domain.

**Fix.** The controller writes the first list while it loads the cluster, before it accepts a registration. The list then has exactly the targets that 0.2.0 knew, and any other one joins by the usual rules.

**Rejected.** Deferring the first list while all gateways are stopped, which was the first suggestion. Without a list no target is joining, so a new one could get replicas that no earlier drive knows of.

**Cost.** One etcd write before the first term under 0.3.0 begins.

**Test.** `TargetListTest.FirstListOmitsATargetThatStartsWithTheController` runs the race itself, and failed before the fix. The race was not repeated with real processes.
It replaces an expected failure that registered the spare target and then deleted the list. That test was wrong: its etcd equals one in which 0.2.0 gave the target data, so the list must include it.
