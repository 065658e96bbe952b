# A range that is only read stays with an owner that can confirm no read (open)

**Found by** an independent tester (a model) on real processes, and again by the simulator's [lasting faults](../lasting-faults.md). No data is lost.

**Symptom.** An owner cannot reach etcd, and a target of each of its log segments restarts. Every read of the range gets 503 until the link returns, and the status says `serving`.

**Cause.** A read needs a barrier on a listed segment or through etcd. `Range::make_report` computes `stalled_ms` only from uncommitted records and from writes that wait for space, so the controller never learns of a failing barrier.

**Not fixed.** Reporting the age of the oldest unconfirmed barrier as the stall ended the scenario's failure in an experiment, which confirms the cause. Its side effects were not examined.

**Test.** `ReadsCauseNoFailover` in the simulator is the expected failure.
