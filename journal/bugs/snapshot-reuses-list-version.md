# A restored snapshot reused a version of the list of targets, and the rebuild lost writes

**Found by** an independent tester (a model) of the [list of targets](../target-list.md), before the release.

**How it showed.** etcd was restored to a snapshot from before an expansion, and a spare target started before the old ones. Nothing halted, and the rebuild named only the spare.
After `--declare-lost`, five acknowledged objects got 404, in 4 of 4 runs, although every old drive listed the targets that had them.

**Cause.** The restored controller gave the next version to a list with the spare. Drive admission and the rebuild compared only the numbers, and a higher one replaced the drive's list.

**Fix.** They compare contents. A list records its last 256 removals, so `find_omitted_targets` can tell whether a newer list explains each target of an older one. If not, a mounting drive halts
the cluster, a serving drive refuses the list, and the rebuild awaits the targets of both lists. A removal explains a target only if the older list lacks that removal, which covers a name that registers again.
Besides, [no target is listed while the gateways are stopped](refused-rebuild-lists-spare-target.md).

**Rejected.** A command that halts the restored etcd: it protects only the operator who runs it. Only requiring the earlier targets to confirm the current version first: one that missed the expansion confirms it.

**Wrong guess.** I expected two spares alone to reach a higher version. The first stays joining until an earlier target answers, so the scenario needs one that missed the expansion.

**Cost.** Up to 4 KiB in each superblock. A list from before the oldest recorded removal counts as superseded.

**Tests.** `SpareTargetTest.ListWithTheSameVersionHidesNoTarget`, `ListWithAHigherVersionHidesNoTarget` and `OmittedTargetsTest`.
