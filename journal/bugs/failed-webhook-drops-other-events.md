# One failed webhook dropped the events of all others in its range

**Found by** an independent tester (a model).

**Symptom.** Once a backlog had its range's budget of bytes, a working webhook got only summaries.

**Cause.** The budget applied to the sum of all queues.

**Fix.** Each queue may use an equal part of a further quarter of the budget. A limit that follows the unused budget was rejected, because the budget shrinks below the sum when the cluster fills.

**Cost.** Queues that appear one after another keep their earlier, larger parts, so 100 failed ones can have 2.1 times the budget.

**Test.** `FailedWebhookLeavesOthersAShareOfTheBytes`.
