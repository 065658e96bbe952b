# A rebuild from a snapshot counted unmounted targets as complete

**Found by** an independent tester (a model) of the rebuild.

**How it showed.** Three targets that were added after the snapshot started without their disks. `rebuild --halt` succeeded, and 5 of 95 objects were 404.

**Cause.** Nothing had halted the cluster yet, and etcd did not know these targets, so they formatted their empty files as new targets do.

**Fix.** Any target that starts with only empty drives lists an unknown previous drive, until the controller has seen three replicas of every segment.
The first controller term of a cluster is exempt, because a restore begins a further term.

**Rejected.** Ignoring targets that have their first generation and no replica: a second start defeats that, and a small cluster has such targets.

**Cost.** A rebuild counted a target that was added since the cluster was last fully replicated as incomplete, [which is fixed](added-targets-count-as-incomplete.md). A snapshot from before any controller ran is not covered.

**Test.** `RebuildRefusesUnmountedTargetsThatTheSnapshotPredates`.
