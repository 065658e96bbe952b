# A disk that was mounted late counted as replaced

**Found by** an independent tester (a model) of client histories.

**How it showed.** After a power loss, one drive returned a second old. The other two replicas' targets started before their disks were mounted,
and created empty drive files. A GET returned 1 of 21 acknowledged chunks, also after the disks were back.

**Cause.** A target with an empty drive in place of a listed one answered that the listed one was gone, which excused its replica in a recovery.

**Fix.** It answers that nothing is known of that drive. Without a replica that has not restarted, recovery waits for the drive or for `declare-lost --drive`.
Repair likewise no longer takes a gap in two restarted replicas for an uncommitted record.

**Rejected.** Treating the drive as failed: two old replicas would still excuse it. A packaged path in a subdirectory protects only that configuration.

**Cost.** If a drive is replaced while the other two targets of an open log segment also restart, as in a total power loss, its ranges need that
command, which the status names. That [stopped ordinary replacements](one-replaced-drive-needs-operator.md), so two undamaged replicas now excuse the third after a clean stop.

**Open.** Two replaced drives beside a restarted third replica still need the command. The nodes see the same as in this bug, so a rule that serves them loses writes here.

**Tests.** `AwaitedTargetTest.DisksThatAreMountedLateAreAwaited`. `ReplacedDrivesAreNotAwaited` required the bug, because its nodes see exactly the same;
`ReplacedDrivesAreAwaitedUntilTheyAreDeclaredLost` replaces it. The operator of the random schedules runs the command within the same 10 s.
`TwoReplacedDrivesAreKnownToNeedAnOperator` is the expected failure.
