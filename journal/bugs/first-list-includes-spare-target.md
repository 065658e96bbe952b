# The first list of targets includes a spare target, which blocks a rebuild (open)

**Found by** an independent tester (a model) of the [list of targets](../target-list.md).

**Symptom.** A 0.2.0 cluster lost etcd and two of five targets. Its snapshot was restored under 0.3.0, and a replacement started together with the controller.
Every rebuild with `--declare-lost` was then refused, also without the replacement and with an empty etcd, in 3 of 7 runs and 0 of 2 control runs.

**Cause**, by reading. Without a list, `is_target_joining` is false for every target, so `list_registered_targets` [defers nothing while the gateways are stopped](refused-rebuild-lists-spare-target.md).
A replacement that registers before the controller's first tick is stored on all drives, and counts as a third missing failure domain.

**Remedy.** Start replacements only after the rebuild. If one is already listed, and the refusal names only it and the two destroyed targets, add `--ignore-missing-targets`.
That option is untested here: four further runs with real processes did not hit the race.

**Suggested fix, not yet tried** for lack of time to test it. Outside the first term, defer the first list while all gateways are stopped.

**Test.** `SpareTargetKnownIssueTest.FirstListIncludesItWhileAllGatewaysAreStopped`, an expected failure. It checks the list, not the refusal, because its drives are not from 0.2.0.
A first version started the replacement while no controller ran, and did not show the bug; nor did one such run with real processes.
