# An almost empty cluster answered 507 when its third failure domain returned

**Found by** an independent tester (a model) of the controller.

**Symptom.** In the second of the target's return, a few retried appends got "the cluster is full at live_fraction=0.056".

**Cause.** With little garbage, a write that has been retried for 5 s gets 507. Its age included the retries during the outage.

**Fix.** A refusal for lack of failure domains resets the age. Requiring a high fill was rejected, because uneven domains can be full at a low one.

**Test.** `WriteThrottleTest.RetriesWithoutThreeFailureDomainsDoNotCause507`.
