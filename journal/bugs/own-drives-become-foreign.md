# The cluster's own drives became foreign around a rebuild

**Found by** an independent tester (a model) of the restore procedures.

**How it showed.** A drive that was replaced during one rebuild was foreign when it returned after the next. Drives that were mounted
after a rebuild had refused were foreign too, so it could not be repeated.

**Cause.** In a halt, targets formatted empty drives with a temporary cluster id, and wrote a record that ended their belief in a lost etcd.

**Fix.** In a halt a target formats nothing and writes no record. A drive that 0.2.0 gave a temporary id stores the real one at its first
start with an etcd that lists it. If etcd is lost before that start, the rebuild reports two clusters, and that target must be left out.

**Tests.** `DriveThatWasReplacedInOneRebuildReturnsAfterTheNext` and `DrivesThatAreMountedDuringTheHaltServe` in `drive_identity_test.cc`, and
`DriveAdmissionTest.ListedDriveWithATemporaryClusterIdGetsTheRealOne`.
