# The simulator began new faults before a damaged replica was repaired

**Found by** the simulator: seed 172210749, at commit 1b83b73. The bug was in its checker, and not in the product.

**Symptom.** After a rebuild, an acknowledged object was unreadable: its segment had two lost replicas and a damaged one.

| Time | Event |
| --- | --- |
| 10.77 s | Bit rot damages the record on target2, in the second round of faults |
| 15.14 s | The checker finds three copies of everything, and the third round begins |
| 15.21 s | The scrubber finds the damage |
| 16.70 s | Three targets fail, and so does the repair |
| 18.01 s, 19.27 s | The drives of target4 and target5, with the other two replicas, are wiped |

**Cause.** A round may destroy data on two targets only because the earlier damage is repaired. The checker counted the failure domains of a chunk across all segments, and
a hedged append had left a duplicate in another one. No index refers to such a duplicate. So all three replicas were destroyed before a repair, which is [outside the failure model](../../docs/promises.md#failure-model).

**Wrong guess.** The interrupted rebuild and `--declare-lost` were suspected first. They came 29 s after the last replica was gone.

**Fix.** While it waits for the scrubber, the checker requires three intact copies within each segment that has had a damaged replica. That check is stricter, and the faults are unchanged.

**Test.** `CheckerTest.FindsCorruptCopyThatHasADuplicateInAnotherSegment`. With the fix applied to that commit, the seed passes.
