# A target that started as a rebuild ended refused its own drive

**Found by** an independent tester (a model) of the restore procedures.

**How it showed.** The drive was `drive_foreign`, and a restart of the target halted the cluster.

**Cause.** The target took the cluster id from the controller, which answered with a temporary id until its next term, and the halt from etcd.

**Fix.** Temporary ids no longer exist. A target reads the id and the halt from etcd, and its transaction compares both.

**Test.** `DriveIdentityTest.TargetStartsAsTheRebuildEnds`.
