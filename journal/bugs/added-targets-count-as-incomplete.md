# Targets that were added to a degraded cluster counted as missing in a rebuild

**Found by** an independent tester (a model) of the rebuild.

**How it showed.** One target was down, three were added, and etcd was lost before the repair ended. With every drive present, only `--ignore-missing-targets` passed, in 3 of 3 runs.

**Cause.** A target with only empty drives [may be unmounted and newer than a snapshot](snapshot-rebuild-counts-empty-targets.md), so it listed an unknown drive until the cluster was fully replicated.

**Fix.** If etcd had neither its id nor a drive of it at its mount, it forgets the unknown drive once it has joined. Had it served before, the earlier targets' drives would list it, and halt the cluster.

That needed two changes to the controller. It lists a target only after that target's mount. And the earlier targets confirm the current version before it writes the next:
a restored etcd could otherwise write the same version with the same targets, which no drive can tell from its own.

My first version also applied both in a cluster's first term. That delayed the first targets, and `RepairOfOneDriveOutranksIngest` reached a fill of 0.895 instead of the 0.9 that it requires. I did not trace why.

**What remains.** A target that restarts between its first mount and its joining still counts as incomplete until the cluster is fully replicated.
The rebuild then needs `--declare-lost`, which loses nothing in the scenario. No fix was attempted.

**Tests.** `ExpansionTest.TargetsThatJoinADegradedClusterAreComplete` and `UnmountedTargetsDoNotJoinARestoredEtcdAsNewOnes`.
`ExpansionKnownIssueTest.TargetThatRestartsBeforeJoiningCountsAsIncomplete` is the expected failure.
