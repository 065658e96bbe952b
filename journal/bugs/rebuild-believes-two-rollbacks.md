# A rebuild believed two rolled-back replicas while the third was absent

**Found by** an independent tester (a model) of the cluster's identity. Only the name of its script survived, so the case is a reconstruction.

**How it showed.** etcd was lost, two targets started with old copies of their drives, and the third did not start. The rebuild succeeded
without the appends that only the third had.

**Cause.** A rebuild accepted two incomplete failure domains, because one replica of each record remains. But every target has restarted,
and without etcd nothing shows that all drives of a target are old. A failover in the same position waits for the operator.

**Fix.** A rebuild refuses while any target or drive is missing. `--declare-lost` continues without at most two failure domains.

**Rejected.** Waiting only for the replicas of the newest log segment that was found: old drives do not know the later segments.

**Cost.** A rebuild without a destroyed target, or with a replaced drive whose repair had not ended, needs that flag.

**Test.** `ThreeTargetIdentityTest.RebuildAwaitsTheThirdTargetOfTwoWithOldDrives`.
