# After a rebuild, deferred replicas of an absent target were never repaired

**Found by** the simulator: seed 30013200 at dc21416.

**How it showed.** Three segments stayed at two copies, and the status named no target that was down.

**Cause.** A range evacuated its part of a shared segment while a lost target was still in its list of that segment's replicas, so its survivors
named the target in backing extents. The primary range had already repaired the segment. Then etcd was lost. The rebuild registers each absent
target that a replica names, so that the controller can declare it lost, but it skipped deferred replicas and their backing extents. A target that
is not in the cluster map counts as unreachable, and repair waits for an unreachable one.

**Fix.** The rebuild also counts the drives of backing extents. A cluster that 0.2.0 left like this needs another rebuild. I rejected
treating every unknown target as lost: a gateway's map also lacks targets while it is outdated.

My first scenario had one range, and passed without the fix, because a dead victim stays in the table and names the target.

**Test.** `RebuildBackingReplicaTest`. Without the fix it fails on 6 of seeds 1 to 10, including the default one, and with it on none.
