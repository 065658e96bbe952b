# The runbook promised `writes_discarded` for every loss

**Found by** an independent tester (a model), on real processes.

**Symptom.** Two drives rolled back by one acknowledged PUT. The third target was declared lost, and then returned. GET got 404, and the status showed no problem. With four PUTs, it did.

**Cause.** Only a later record proves that a record [was committed](../witness-rule.md#when-the-operator-is-wrong). The drives are the same as after a power loss in which an unacknowledged write reached only the third replica.

**Fix.** The runbook states the limit, and has clients verify their last writes after any `declare-lost`. No code or test changed.

**Rejected**, by reading. Reporting every discarded record would raise false alarms for writes that were in flight, and each alarm needs a drain.
