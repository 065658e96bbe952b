# A controller in a fast crash loop keeps the leadership, and detects no failure (open)

**Found by** an independent tester (a model) on real processes, and again by the simulator's [lasting faults](../lasting-faults.md). No data is lost.

**Symptom.** The active controller is killed after each second, and restarts 0.1 s later. It starts every new term itself, and the keys of a paused gateway wait until the loop ends.

**Cause.** `Election::has_term_ended` lets a restarted controller succeed itself at once, and each write resets the standbys' timeout. No term lasts for `gateway_failure_timeout`.

**Not fixed.** Making it wait like a standby ended the scenario's failure in an experiment, which confirms the cause. Its side effects were not examined.

**Test.** `ControllerInACrashLoopKeepsTheLeadership` in the simulator is the expected failure.
