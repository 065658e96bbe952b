# `key` and `credential` commands were slow with two failure domains

**Found by** an independent tester (a model), and reproduced on real processes.

**Symptom.** With one of three targets down, `credential revoke` failed after 17 s, and said that the change is in effect. Gateways did refuse the credential, also after a restart.
The tester saw a command take over 60 s, and another over 200 s, after an interrupted bucket change and a gateway's restart.

**Cause.** Each of these commands, except `credential issue`, waits until a gateway has copied etcd's changes to the drives, which needs three failure domains.
It retried for 15 s, to outlast a failover, and each "in progress" reply restarted that timeout. A gateway gave that reply unless a round of synchronization
that began after the request had ended within 5 s. A write to a stalled log fails after 6 s, so no request ever got its error.

**Fix.** A gateway replies "in progress" only if no round has ended during the request. Such a reply suspends the timeout, and no longer restarts it.
A command that needs writes does not repeat its call while the status shows fewer than three failure domains. `key enable` continues as soon as the revocations are restored.
The test of the revocation now takes 5.9 s, including the cluster's start. The command still fails, because a loss of etcd would undo its change.

**Rejected on paper.** One deadline for the whole command: restoring the revocations after a rebuild takes as long as their number requires.

**Cost.** On three targets, a command no longer outlasts the restart of one that is declared down. It can be repeated.

**Tests.** `test_revocation_returns_within_ten_seconds`, `RevocationTest.SlowFailuresAreNotReportedAsProgress`, which got "in progress" for all of its 40 requests, and `RestoreIsConfirmedBeforeSlowWritesEnd`.
