# Small writes hide the stall of an owner without etcd (open)

**Found by** an independent tester (a model) on real processes, and again by the simulator's [lasting faults](../lasting-faults.md). No data is lost.

**Symptom.** An owner cannot reach etcd, and fills the log segments that its root lists. Appends then get 503 for as long as small writes still fit: for the whole fault of 45 s in the tester's run. The status shows no stalled range.

**Cause.** `LogSpace::take_bytes` resets the stall's start whenever any write gets a claim. When a large waiter times out, a small one behind it fits into the rest of the segment, so `stalled_ms` never reaches the controller's timeout.

**Not fixed.** Not resetting the stall in `take_bytes` ended the scenario's failure in an experiment, which confirms the cause. Its side effects were not examined.

**Test.** `SmallWritesHideTheStallOfAnOwnerWithoutEtcd` in the simulator is the expected failure.
