# After a power loss, one damaged record in a large zone can keep a range down for good (open)

**Found by** an independent tester (a model) on real processes, and again by the simulator's [lasting faults](../lasting-faults.md). No data is lost.

**Symptom.** All targets of a log segment restart. One replica has a damaged record, and its drive needs over 2 s to read the zone, as 1 GiB does below 540 MB/s. The range never serves again, and the status names a target that is up.

**Cause.** `TargetService::read_summary` scans a damaged replica again for each request. `LogSealer::seal_replica` gives a request 2 s, and then starts again. After a restart, the recovery needs all three answers. Only a request that is already waiting when the target's first scan ends is answered from that scan.

**Not fixed.** A timeout of 60 s for that request, which is no fix, ended the scenario's failure in an experiment, which confirms the cause. Its side effects were not examined.

**Test.** `DamagedZoneBlocksTheRecovery` in the simulator is the expected failure.
