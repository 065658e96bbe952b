# A rebuild adopted another cluster's drive, and erased the real data

**Found by** an independent tester (a model) of the restore procedures.

**How it showed.** One of six targets had a drive of a retired cluster, under the same target name. After a loss of etcd, the rebuild
succeeded with that cluster's bucket, all 200 objects got 404, and their zones were reset as orphans within 10 s.

**Cause.** On an empty etcd a target accepted any cluster id. The rebuild read every zone, gave each key to the highest epoch of
either cluster, and only then chose an id by majority.

**Fix.** Targets write nothing until etcd has a cluster id, and the rebuild sets one only if all drives agree. Otherwise it names the
drives and refuses. A majority was rejected: with few targets started, the foreign drive can be the majority.
See [cluster-identity.md](../cluster-identity.md).

**Tests.** `ForeignDriveTest` in `drive_identity_test.cc`, and `test_cluster_identity.py`.
