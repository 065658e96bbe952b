# After several short terms, a partitioned controller is replaced only after up to 29 s (open)

**Found by** an independent tester (a model) on real processes, and again by the simulator's [lasting faults](../lasting-faults.md). No data is lost.

**Symptom.** Four controllers in a row are replaced within a minute each. The active one then loses its links to the gateways and targets, and an owner crashes. Requests wait 31 s instead of 2.5 s.

**Cause.** `Takeover::is_better_connected` requires twice as many renewals for each consecutive term below one minute, whatever ended it, and however much better the standby's links are.

**Not fixed.** Removing that backoff ended the scenario's failure in an experiment, which confirms the cause. Its side effects were not examined.

**Test.** `ShortTermsDelayATakeover` in the simulator is the expected failure.
