# The restart grace period excused the only current replica

**Found** in the project's own records, and reproduced by an independent tester (a model) of client histories.

**Symptom.** All nodes were killed. Two targets returned with drive files that were a second old, and the third started 35 s late.
A GET returned 1 of 21 acknowledged chunks.

**Cause.** Recovery accepted two restarted replicas once the third target had been down for `restart_grace_seconds`. We had called that a third failure,
but a late boot destroys nothing. The random schedules hid it: runs with two undetected rollbacks had a grace period longer than any outage.

**Fix.** The grace period only starts repair. A replica is excused only by an answer of its target or by `declare-lost`. The same mistake was in three other places:

| Place | Believed | Now |
| --- | --- | --- |
| A drive that completes no command for 30 s at start | It has failed, which excuses its replica | It is awaited, like a drive whose path is missing. Only errors excuse it |
| Repair from two restarted replicas with the same gap | The record is uncommitted, if the third target has exceeded its grace period | The copy fails, and GC moves the live records instead |
| Repair that cannot read a record that two restarted replicas lack | The record is uncommitted | Likewise |

**Cost.** After a total power loss, one target that does not return now needs `declare-lost`, which the status names. So does a drive that hangs.
Targets that fail in a running cluster need no operator, because the third replica has not restarted.

**Tests.** `AwaitedTargetTest.TwoRestartedReplicasNeverSufficeBecauseTimeHasPassed` and `DriveThatIsTooSlowToMountIsAwaited`;
`CopyTest.RepairAwaitsTheThirdSourceAlsoAfterItsRestartGracePeriod` and `RepairDoesNotOmitARecordBecauseTwoRestartedSourcesLackIt`.
The random schedules no longer extend the grace period.
