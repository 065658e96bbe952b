# A drive that missed a rebuild makes removed targets count as missing (open)

**Found by** reading the code of the [list of targets](../target-list.md), and reproduced in the simulator.

**Symptom.** One target is down during a rebuild, and another is drained and removed afterwards. The first returns only for the next rebuild, which names the removed one as missing and refuses.

**Cause.** The old drive's list is from before the last rebuild, so the removals in later lists do not apply to it.

**Not fixed.** Applying them would let a rehearsal's list hide a target of the original cluster, and so lose writes. That was not built.
Without the old drive, the removed target is no longer named, but the old drive's target is. Either way the rebuild needs `--declare-lost`.

**Test.** `ExpansionKnownIssueTest.DriveThatMissedARebuildMakesARemovedTargetMissing`, an expected failure.
