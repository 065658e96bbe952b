# One replaced drive stopped all requests until `declare-lost`

**Found by** an independent tester (a model) of the rebuild.

**How it showed.** One drive was exchanged while the other targets and the gateways restarted, in sequence or by `cluster down`. Requests got 503 with `target_awaited`.

**Cause.** The fix for [late mounts](late-mount-excuses-a-replica.md) made a replaced drive silent, and two restarted replicas do not excuse a silent one.
The simulator missed it, because its operator ran every `declare-lost --drive` that the status showed.

**Fix.** The target answers that the drive was replaced. Recovery and repair do without it only if both other replicas answer, so a loss takes three drives
that return empty or old. The simulated operator acts only if two targets have lost data and a third has had a fault.

**Rejected.** Telling a late mount from a replacement: the nodes see the same. Answering that the drive has failed: repair would excuse two of them.

**Open.** Two unnoticed rollbacks beside a late mount of the third replica lose writes, as in 0.2.0. The drives and etcd are then byte for byte those of one replacement after
an earlier power loss, so no rule can serve that and wait here. Both rules were built. This one stays, because the loss takes three failed drives, which promise P1 does not cover,
and the other stops an ordinary replacement. Once the disk is mounted, the status shows `writes_discarded`, and its records are not erased.

**Tests.** `OneReplacedDriveIsNotAwaitedAfterARollbackAndAPowerLoss`, `CopyTest.RepairExcusesOneReplacedDriveButNotTwo`.
`AwaitedTargetKnownIssueTest` is the expected failure.
