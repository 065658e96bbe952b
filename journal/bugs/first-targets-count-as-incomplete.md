# Targets that stopped just after `init` counted as incomplete in a rebuild

**Found by** a model, which reran an earlier reproduction on a loaded machine before the release.

**Symptom.** All nodes of a new cluster stopped about 1 s after it was healthy. With every drive present, the rebuild refused and named a target.

**Cause.** A target that starts with empty drives [lists an unknown previous drive](snapshot-rebuild-counts-empty-targets.md) until the cluster is fully replicated, except in the first controller term.
But `init` ends the first term of a controller that awaits it, so the targets that awaited it often mounted in the second.

**Fix.** A target is also certainly new if it registered while etcd had no cluster, and then finds a cluster without a halt or a rebuild that still has its boot id.
Only `init` gives that state. A snapshot that is restored under the running target lacks the boot id. It costs one etcd read.

**Rejected.** Exempting the second term, or an empty first list from `init`. After a restore of an early snapshot, both would take unmounted targets for complete ones.
For that reason, one of the first targets that starts only after `init` has ended the first term still counts as incomplete until the first full replication, as any new, empty drive does.

**Second fix.** The reproduction still failed in 1 of 3 runs, because it starts `init` together with the targets. The status was `ok` as soon as the controller had seen full replication, before the targets had stored that.
A target now reports whether it lists an absent drive, and the status is `reports_pending` until none does. That also covers replaced drives, and delays `ok` by a heartbeat and a superblock write.

**Wrong guess.** My first version tested the cluster id of the registration at the mount, but heartbeats update that value.

**Tests.** `test_targets_that_awaited_init_are_complete`, `ExpansionTest.TargetWithANewDriveIsCompleteOnceTheClusterIsHealthy`, and `ExpansionTest.UnmountedTargetsThatAwaitedInitAreIncompleteAfterARestore` for the refusal.
