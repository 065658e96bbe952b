# A rebuild took a cluster's own drives for several clusters

**Found by** an independent tester (a model) of the cluster's identity, before the release. Only the name of its script survived, so the case is a reconstruction.

**How it showed.** Version 0.2.0 rebuilt etcd while one drive was empty. etcd was lost again before 0.3.0 had mounted the drives, and its
rebuild refused: "the drives belong to several clusters".

**Cause.** Earlier versions gave an empty etcd a temporary cluster id, and formatted empty drives with it. The new rule required one id on all drives.

**Fix.** Ids whose drives hold replicas of the same segment name one cluster. The rebuild keeps the id with the oldest segment, and lists the other drives in etcd.

**Attempts.** A run with the released binary showed that this missed a drive whose halt had never ended, because it has no segment.
An id without segments is now ignored, and its drive is foreign and counts as missing.

**Cost.** In a halt, a drive that 0.3.0 has never written reports 8 bytes for each zone.

**Tests.** `ClusterSelectionTest.SharedSegmentsConnectTemporaryIdsWithTheOldest` and `IgnoresATemporaryIdWithoutSegments`.
