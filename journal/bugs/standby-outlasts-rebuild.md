# A standby controller that runs through a rebuild cannot take over

**Found by** an independent tester (a model) of the operator's tools, who saw it once. A unit test reproduced it.

**Symptom.** The health was `ok` after the rebuild, but no controller served after the next election.

**Cause.** A standby wrote its address only when it became one, so the new etcd lacked it. It also kept the highest revision of the lost etcd, and compared
it only with its own writes. Its first write, at the next election, therefore halted the rebuilt cluster.

**Fix.** A standby that sees the leader key's revision decrease writes its address again. If that write proves the loss, it halts the cluster then, which normally
precedes the rebuild. Once the halt is stored, it forgets the old revision. Forgetting without a halt would have discarded evidence of a restore.

**Limit.** A standby that is paused or cut off from etcd throughout the rebuild halts the cluster when it returns, as step 1 of the runbook warns. If the new etcd has
passed the old revision by then, it notices nothing, and is unlisted until it restarts.

**Test.** `ElectionTest.StandbyThatRunsThroughARebuildTakesOver`.
