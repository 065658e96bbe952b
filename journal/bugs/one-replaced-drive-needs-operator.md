# One replaced drive stopped all requests until `declare-lost`

**Found by** an independent tester (a model) of the rebuild.

**How it showed.** One drive was exchanged while the other targets and the gateways restarted, in sequence or by `cluster down`. Requests got 503 with `target_awaited`.

**Cause.** The fix for [late mounts](late-mount-excuses-a-replica.md) made a replaced drive silent, and two restarted replicas do not excuse a silent one.
The simulator missed it, because its operator ran every `declare-lost --drive` that the status showed.

**Fix.** The target answers that the drive was replaced. Recovery and repair do without it only if both other replicas answer, so a loss takes three drives
that return empty or old. The simulated operator acts only if two targets have lost data and a third has had a fault.

**Rejected.** Telling a late mount from a replacement: the nodes see the same. Answering that the drive has failed: repair would excuse two of them.

**That fix lost writes.** Two unnoticed rollbacks beside a late mount of the third replica lost the last writes. The drives and etcd are then byte for byte those of one replacement after
an earlier power loss, so no rule can serve that and wait here. 0.4.0 served both, because the loss takes three faults, and waiting stopped an ordinary replacement.

**Second fix.** The two cases are equal only after a crash. A target that stops on a signal now seals every replica, and then lists its boot in each superblock. Contents with that entry hold every record of that boot, whenever they were copied.
From cluster version 3, recovery excuses a replaced drive only if one of the other two replicas has that evidence, or has not restarted. So a replacement during `cluster down` or a rolling restart needs no command, and a late mount is awaited.

**Rejected.** A flag in the footer: a standby log segment has no zone, and recovery needs evidence for it too. The final write count in etcd: etcd may stop first.

**Cost.** A drive that is replaced after a power loss needs the `declare-lost --drive` that the status shows. The simulated operator therefore runs it if one target has lost data and two others were damaged or stopped uncleanly.
A stop takes one more superblock write, also on SIGINT.

**What remains.** Version 2 keeps the rule of 0.4.0, and `AwaitedTargetKnownIssueTest` shows its loss. At any version, two replicas still excuse a drive that returns errors.
Repair still excuses a replaced drive for a record that two restarted replicas lack although both have a later one.

**Tests.** `DiskThatIsMountedLateIsAwaitedAfterTwoRollbacks`, `OneReplacedDriveIsNotAwaitedAfterARollbackAndAPlannedOutage`, `test_drive_that_is_replaced_during_a_planned_outage_is_not_awaited` and `CopyTest.RepairExcusesOneReplacedDriveButNotTwo`.
`OneReplacedDriveIsNotAwaitedAfterARollbackAndAPowerLoss` required the loss, because its nodes see the same. `OneReplacedDriveNeedsOnlyItsDeclarationAfterARollbackAndAPowerLoss` replaces it at version 3, and the old test remains at version 2.

**An independent check** (a model) accepted the replaced test as the change of a promise. On real processes, the wait did not occur within the brief's two failures, but did after each power loss with one empty drive, where 0.4.0 served at once.
That is more likely than the loss which it prevents, and we accept it only because durability ranks first. The check also found the simulated operator too ready: `may_await_replaced_drive` counted clean stops as faults,
so random seeds would have missed a needless wait after them. It now counts only targets that were damaged, or stopped without storing a clean stop. 1,020 seeds over all modes passed with that.
