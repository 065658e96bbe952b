# The failed drives of an unlisted target were not repaired

**Found by** an independent tester (a model), on real processes. It was a regression of the fix for [mistyped names](mistyped-name-blocks-rebuild.md).

**Symptom.** A controller of 0.2.0 admitted a target during an upgrade. All its drives failed before an upgraded controller listed it.
It stayed `joining`, and 13 segments still had two copies after three grace periods.

**Cause.** Such a target is never listed, and a running unlisted target counted as down, so repair awaited it. That fix assumed that it has no replica.

**Fix.** The map reports it as lost, which replaces its special case in the cluster summary. The status still shows `joining`, whose remedy asks for a usable drive.

**Test.** `TargetListTest.ReplicasOfAnUnlistedTargetAreLostOnceItsDrivesFail`. In one rerun of the tester's case, repair completed and the target was removable.
