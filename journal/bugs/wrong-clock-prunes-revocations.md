# A wrong clock pruned revocations of unexpired credentials

**Found by** the project's own review, and shown on real processes by an independent tester (a model).

**Symptom.** `credential revoke` on a host whose clock was a week ahead made other revoked credentials valid for 1 to 2 s at a time.

**Cause.** The command deleted the revocations that had expired by its own clock. A gateway whose clock was more than a day behind
would likewise have accepted credentials whose revocation was rightly pruned.

**Fix.** Commands prune nothing. The owner of the first range does, by the earlier of its own clock and the targets' median, less a day.
It first stores a cutoff, in etcd and on the drives, which revokes all credentials that expire by the last pruned expiration.
So no clock, however wrong, makes revoked credentials valid.

**Cost.** If that gateway, most failure domains and [its latest client](cluster-clock-invalidates-credentials.md) are together more than a day ahead, credentials that expire before a pruned
revocation stay invalid after the clocks are corrected, and must be issued again. Never pruning would avoid that, but
every gateway's start would get slower without a limit.

**Tests.** `RevocationTest.PrunedCredentialsStayInvalidWhenTheClockGoesBack` and `OneClockThatIsAheadPrunesNothing`.
`AuthenticationTest.RevocationAffectsOneCredentialAndIsPrunedAfterExpiration` now expects the recorder, not the command, to prune.
