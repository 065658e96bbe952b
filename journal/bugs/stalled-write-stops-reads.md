# With one of three failure domains down, one mutation stopped its range's reads

**Found by** an independent tester (a model) of the S3 clients.

**Symptom.** One of three targets was stopped, as in a rolling restart, and a DELETE got 503. From 7 s later, every GET of that range got 503 too,
until the target returned.

**Cause.** The DELETE's record could not commit, so the controller reassigned the stalled range. The new owner's recovery needs three failure
domains before it serves anything. A scenario showed the same for any write that was in progress at the failure, so under load every range was affected.

**Fix.** While fewer than three failure domains have a writable target, a serving range's stall does not count, unless its owner misses a target
that the controller hears. Refusing deletes at admission, as the tester proposed, would not cover the writes in progress, or GC's records.

A stall can now last as long as the outage. So a mutation no longer waits for its key behind a stalled log, where its retries would use up the range's limit of requests.
The reassignment had also ended the mutations in progress. Without it, those from the owner's own thread, which have no RPC timeout, waited for the whole outage, and `credential list-revoked`
hung for over 90 s. The range now answers them with an unknown outcome after a stall of 6 s.

An independent tester (a model) of the fix showed that the controller still reassigns the range if only the gateways miss the third domain. Within the 1 s that a
partitioned owner gets, that looks like the owner's own fault. Waiting for the other gateways' vote would delay every such failover, and was not built.
Instead, each new owner now [serves reads without its rewrite](failover-needs-three-domains.md).

**Tests.** `TwoDomainsTest` and `ReadOnlyFailoverTest.ReadsContinueIfOnlyTheControllerReachesTheThirdDomain`.
