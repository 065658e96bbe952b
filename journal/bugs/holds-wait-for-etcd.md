# Without etcd, holds, tags and completions got 503 while PUTs continued

**Found by** an independent tester (a model) of the S3 clients.

**Symptom.** On a nearly empty cluster with zones of 4 MiB, etcd was killed. After 1,100 PUTs with 2 KB of metadata, those requests got 503.

**Cause.** [An earlier fix](concurrent-removals-block-deletes.md) made them wait for a checkpoint once half a zone of index entries is pending, at any fill. A checkpoint needs etcd.

**Fix.** They wait only if the zones above the data floor could not hold three times those entries for every range. The check precedes each submission, so a burst still ends before the reserve.

**Rejected.** Skipping the wait whenever etcd is slow would let a burst exceed the quota of a nearly full cluster.

**Cost.** None measured. With so few free zones, these requests still wait for etcd.

**Test.** `IndexQuotaTest.HoldNeedsNoCheckpointWhileZonesAreFree`. The tester's script passes.
