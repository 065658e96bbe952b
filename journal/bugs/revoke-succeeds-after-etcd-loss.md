# A revocation succeeded although etcd had lost it

**Found by** an independent tester (a model) of the core.

**Symptom.** etcd was restored while `credential revoke` or `key remove` awaited the copy on the drives. The command exited with 0, and the credentials kept working.

**Cause.** A gateway reports only that the drives have all of the current etcd's revocations.

**Fix.** The command then checks that etcd still has its own, and otherwise fails.

**Test.** `test_revocation_that_etcd_loses_during_the_command_fails`.
