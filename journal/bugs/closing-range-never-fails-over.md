# A range whose owner loses etcd during a planned move never fails over (open)

**Found by** an independent tester (a model) on real processes, and again by the simulator's [lasting faults](../lasting-faults.md). No data is lost.

**Symptom.** An owner loses etcd while it closes a range for a drain, a move, a split or a merge. Every request of the range gets 503 until the link returns. The window is one checkpoint and one round trip to etcd.

**Cause.** `Range::write_closed_root` refuses every request, and retries the root's update without a limit. The log is empty, so the report has no stall, and `RangeAssigner::detect_failure` finds nothing wrong.

**Not fixed.** Reporting the time in `RANGE_STATE_CLOSING` as the stall ended the scenario's failure in an experiment, which confirms the cause. Its side effects were not examined.

**Test.** `ClosingRangeNeverFailsOver` in the simulator is the expected failure.
