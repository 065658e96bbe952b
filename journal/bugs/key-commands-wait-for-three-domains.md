# `key` and `credential` commands are slow with two failure domains (open)

**Found by** an independent tester (a model), and reproduced on real processes.

**Symptom.** With one of three targets down, `credential revoke` failed after 17 s, and said that the change is in effect. Gateways did refuse the credential, also after a restart.
The tester saw a command take over 60 s, and another over 200 s, after an interrupted bucket change and a gateway's restart.

**Cause.** Each of these commands, except `credential issue`, waits until a gateway has copied etcd's changes to the drives, which needs three failure domains.
It retries for 15 s, to outlast a failover. By reading, each "in progress" reply restarts that timeout.

**Not fixed.** No fix was attempted. A revocation must not report success, because a loss of etcd would still undo it, but it could fail sooner.

**Test.** `test_revocation_returns_within_ten_seconds`, an expected failure.
