# An outage of the quotas' ledger closed live trips

**Found by** an independent tester (a model).

**Symptom.** With the controller and the first range's gateway down, appends under a quota got 503, and then 409. The manual of 0.4.0 stated the same for an exceeded quota.

**Cause.** Only a refusal by the write queue stopped the time, and the empty closing append needs no allowance.

**Fix.** [Any refusal restarts its trip's time](../refused-appends.md).

**Tests.** `OutageOfTheLedgerClosesNoActiveTrip` and `RefusedAppendRestartsOnlyTheTimeoutOfItsOwnTrip`.
