# After a rebuild, all requests wait for a stopped target that never joined

**Found by** an independent tester (a model) of the [list of targets](../target-list.md).

**Symptom.** Two of five targets and etcd were lost. A replacement ran briefly against the restored snapshot, and was stopped before it joined.
The rebuild succeeded, but all requests then waited for the replacement, in 2 of 2 runs and not in the one control run.

**Cause**, by reading. The rebuild [ignores the replacement](refused-rebuild-lists-spare-target.md), but keeps its registration.
`collect_zone_evidence` asks every target in the gateway's view, listed or not, so three failure domains do not answer.

**Fix.** The rebuild declares each registered target lost that it omits and that is not running, as the operator had to. The new roots name no replica on it, and its next report revokes the declaration.

**Rejected.** Deleting the registration: a paused target would then count as removed until its restart. Letting gateways skip joining targets: one that is joining in a restored snapshot may have received writes since.

**Cost.** One etcd write for each such target. The status shows it as lost until it starts or is removed.

**Test.** `SpareTargetTest.RangesDoNotAwaitItAfterARebuildWithoutIt`. With real processes, one run each: the ranges waited before the fix, and served after it.
