# A drive that missed two rebuilds makes removed targets count as missing (open)

**Found by** reading the code of the [list of targets](../target-list.md), and reproduced in the simulator.

**Symptom.** One target is down during a rebuild, and another is drained and removed afterwards. The first returns only for the next rebuild, which names the removed one as missing and refuses.

**Cause.** The old drive's list is from before the last rebuild, so the removals in later lists do not apply to it.

**Fix for one missed rebuild.** Such a drive needs `--accept-old-drives` anyway, with which the operator states that the cluster itself had that rebuild. A removal after it is then the cluster's own, and required
three replicas of every segment elsewhere. So with that option, removals also apply to the lists from before the rebuilds that their drive has had.
The provisional checks assume the same, so that the first refusal names the drives and the option. The final check without the option is unchanged.

**Rejected.** Always applying them: a rehearsal's list would hide a target of the original cluster. Ignoring the old list: it may name a target that the rebuild omitted, and that has acknowledged writes.

**What remains.** A rebuild's own list has no removals. If the drive also missed a rebuild after the removal, the removed target looks like an omitted one, and the rebuild needs `--declare-lost`.
I worked out copying the removals into a rebuild's list, and did not build it. A copied removal could hide a target that was added again, so each would need its rebuild id, and the limit of 256 assumes that all are from one period.

**Tests.** `ExpansionTest.RemovalAppliesToAnAcceptedDriveThatMissedARebuild`. `ExpansionKnownIssueTest.DriveThatMissedTwoRebuildsMakesARemovedTargetMissing` is the expected failure.
