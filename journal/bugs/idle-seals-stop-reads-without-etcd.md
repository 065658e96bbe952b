# Reads stop ten minutes after writes have filled their zones without etcd (open)

**Found by** the simulator's [lasting faults](../lasting-faults.md). It has not been run on real processes. No data is lost.

**Symptom.** etcd has no majority, no target fails, and clients write until every listed log segment has records and no more fit. After `idle_seal_timeout` (10 min), every read of the range gets 503 until the majority returns. The failure model says that reads continue.

**Cause.** A barrier is an append without records, and `DriveStore::append_records` does not count it as a use of the replica. The targets seal the last listed segments as idle, and the owner can neither list new ones nor confirm its ownership through etcd. A standby that never got a record is not sealed, which hides this if only large writes are refused.

**Not fixed.** No fix has been tried.

**Test.** `IdleSealsStopReadsWithoutEtcd` in the simulator is the expected failure.
