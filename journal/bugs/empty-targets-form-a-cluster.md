# After a loss of etcd, three empty targets formed a new cluster

**Found by** the project's review of the rebuild, and reproduced by an independent tester (a model) of the restore procedures.

**How it showed.** If a gateway and three empty targets started before any target with data, acknowledged objects got 404, and new
writes were acknowledged that the later rebuild lost.

**Cause.** A controller created a cluster in any empty etcd.

**Fix.** Only `zonestore init` creates one, and it refuses once a target with data has halted that etcd. `cluster up` does the same
once for each directory. No rule in the nodes can work, because a lost etcd with unmounted disks looks exactly like a new installation.

**Cost.** A deployment needs one more command, once. Existing clusters need nothing.

**Tests.** `ThreeTargetIdentityTest.EmptyTargetsFormNoCluster`, `DriveAdmissionTest.EmptyDriveIsFormattedOnlyOnceTheClusterIsCreated`
and `test_cluster_identity.py`.
