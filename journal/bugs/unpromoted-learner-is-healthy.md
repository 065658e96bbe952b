# The health was `ok` while a replaced etcd member was still a learner

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** With the promotion omitted, etcd tolerated no failure, and nothing said so. The next crash of a member ended failover.

**Cause.** `diagnose_member` ignored `isLearner` in the member's status.

**Fix.** A learner is reported as `etcd_member_down`, with the promotion as its remedy.

**Test.** `test_runbook_procedure_replaces_a_member` waits for that problem before it promotes the member.
