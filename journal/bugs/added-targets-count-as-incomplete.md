# Targets that were added to a degraded cluster counted as missing in a rebuild

**Found by** an independent tester (a model) of the rebuild.

**How it showed.** One target was down, three were added, and etcd was lost before the repair ended. With every drive present, only `--ignore-missing-targets` passed, in 3 of 3 runs.

**Cause.** A target with only empty drives [may be unmounted and newer than a snapshot](snapshot-rebuild-counts-empty-targets.md), so it listed an unknown drive until the cluster was fully replicated.

**Fix.** If etcd had neither its id nor a drive of it at its mount, it forgets the unknown drive once it has joined. Had it served before, the earlier targets' drives would list it, and halt the cluster.

That needed two changes to the controller. It lists a target only after that target's mount. And the earlier targets confirm the current version before it writes the next:
a restored etcd could otherwise write the same version with the same targets, which no drive can tell from its own.

My first version also applied both in a cluster's first term. That delayed the first targets, and `RepairOfOneDriveOutranksIngest` reached a fill of 0.895 instead of the 0.9 that it requires. I did not trace why.

**Second fix.** A target that restarted between its first mount and its joining still counted as incomplete, because only its memory knew that it had been unlisted.
Its record in etcd now has that fact, `unlisted_cluster_revision`. A start without any of its drives clears the field, and a rebuild invalidates it, so a restarted target concludes only what it would have without the restart.
A record of its drives no longer prevents this, since an unlisted target has no needed replica on them. Those drives still count as absent by their own ids.

Only dropping that last condition would have missed a target that stops just after it was listed.

**Tests.** In `ExpansionTest`: `TargetsThatJoinADegradedClusterAreComplete`, `TargetThatRestartsBeforeJoiningIsComplete` and `TargetThatJoinsWhileItRestartsIsComplete`.
`UnmountedTargetsDoNotJoinARestoredEtcdAsNewOnes` and `JoinedTargetsThatRestartUnmountedAreIncomplete` check the refusals.
