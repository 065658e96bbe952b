# A refused rebuild listed a spare target, and every later rebuild was refused

**Found by** an independent tester (a model) of the [list of targets](../target-list.md), before the release.

**How it showed.** Two of five targets and etcd were destroyed. A replacement started with the restored snapshot, and the rebuild refused, as documented. But so did each correction with `--declare-lost`, also with an empty etcd.

**Cause.** A current snapshot halts nothing, so the controller stored the replacement's id on all drives. It then counted as a third missing failure domain.

**Fix.** Only gateways create replicas, and they are stopped until a rebuild has ended. So a controller that knows gateways adds no target to the list until one of them reports.
The rebuild also ignores etcd's record of a target's drives unless etcd lists that target, so stopping the replacement suffices. If the gateways start too early, the replacement may get data, and counts.

**Rejected.** An option that names targets without data: a mistake would lose writes. Waiting for a recovered range instead of a gateway's report: that recovery may need the replacement.

**Cost.** A new target stays `joining` while all gateways are stopped.

**What remains.** The [first list after 0.2.0](first-list-includes-spare-target.md) can include the replacement, and the gateways [await one that stays stopped](unjoined-target-is-awaited.md).

**Tests.** `SpareTargetTest.RefusedRebuildSucceedsWithoutIt` and `RefusedRebuildSucceedsWithAnEmptyEtcd`.
