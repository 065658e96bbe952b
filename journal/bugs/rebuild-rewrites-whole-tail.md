# `rebuild --declare-lost` left a half-empty cluster unavailable

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Five targets were 30 to 45% full, and lost etcd and two targets. In about half of the attempts, a target had `free_zone_count=0`
seconds after the rebuild, and ranges stayed in recovery until targets were added.

**Cause.** No segment table names a tail segment, so the rebuild listed placeholders for its missing replicas on the drives of the present ones. Those drives
answered that the placeholders were empty. Recovery therefore rewrote every committed record of such segments, and each step took three zones but freed one or two.

**Fix.** A placeholder has a reserved drive id, which every target reports as gone. Recovery keeps committed records in place, as after `declare-lost`, and repair
adds only the missing copies. A returning replica is no orphan while its segment has a placeholder. I rejected naming an absent target, because the rebuild may know none.

**Cost.** Such a range serves before its tail has three copies again.

**Test.** `RebuildTest.LeavesCommittedTailOfLostTargetsToRepair` checks that the records stay in place and are repaired. It does not fill the cluster.
