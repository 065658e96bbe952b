# After a range had served from a restored root, every rebuild failed (partly open)

**Found by** an independent tester (a model) of the [halt for such a root](restored-root-crashes-the-owner.md), on real processes. The code before that halt failed in the same way.

**Symptom.** A gateway was started on an etcd snapshot, before the rebuild. Every later `rebuild` failed with "the log releases the index blocks", whatever its options, so the cluster stayed down.

**Cause.** The new epoch's first record named the snapshot's old manifest, and the epoch halted before it wrote one. The rebuild rejected that manifest, but inherited it again, and never tried the previous epoch's later one.

**Fix.** If the rebuild would otherwise fail, it skips an epoch whose inherited manifest was rejected. The previous epoch's tail includes the skipped one's records.

**Rejected.** The tester's experiment skipped such an epoch in every pass, and after splits and merges too. There the predecessor's tail lacks the skipped epoch's records, and a partly reset checkpoint may still be needed.

**Not covered.** If the range split or merged directly before the snapshot, the rebuild still refuses. That case was not reproduced.
Without the target that held the old index blocks, the tester's `rebuild --declare-lost` did not end within 150 s; that was before the fix, and its cause was not examined. Two reruns did not reach the halt, and rebuilt everything. Neither case has a test.

**Test.** The simulator now rebuilds and reads everything after each restore from a snapshot, and seed 176091696 fails there without the fix. The tester's script halted and then rebuilt in 3 of 3 runs.
Another independent tester (a model) rebuilt 5 of 5 clusters that the earlier code had refused. No run got a write acknowledged by the skipped epoch, so its survival is shown only by reading the code.
