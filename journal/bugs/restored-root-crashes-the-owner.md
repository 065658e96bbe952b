# A root from an etcd snapshot crashed its owner instead of halting the cluster

**Found by** the simulator: seed 176091696, at commit afcbf25.

**Symptom.** etcd was restored from a snapshot without a rebuild. A range recovered and served, and its first checkpoint failed the check "an index block is in the discarded segment".

**Cause.** After the snapshot, the range had moved its index blocks within its open checkpoint zone, and released their old segment. It had allocated no zone and [reset no log segment](restored-root-misses-reset-tail.md), so nothing exposed the old root.
Recovery loaded the old checkpoint from a replica that a partition had saved from the reset, and replayed the release.

**Wrong guess.** The new [release of leased segments](leased-segment-keeps-a-stale-drive.md) was suspected first. GC had released this one, correctly.

**Fix.** That state shows that a later root existed, so the owner now halts the cluster, as for a newer zone. The branch runs only where the process used to abort.

**Rejected.** Comparing the tail's releases with the manifest during recovery would halt earlier, but a mistake there could halt a healthy cluster.

**Test.** The seed, which is in `regression_seeds.txt`. It has no scripted scenario. An independent tester (a model) then reproduced the halt with real processes, and found that the [rebuild failed afterwards](restored-root-blocks-the-rebuild.md).
