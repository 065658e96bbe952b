# With two usable failure domains, an owner without etcd keeps a range that it cannot read (open)

**Found by** an independent tester (a model) on real processes, and again by the simulator's [lasting faults](../lasting-faults.md). No data is lost.

**Symptom.** One target of three is down, and the owner then loses etcd. No read of the range succeeds until one of the faults ends, although another gateway could serve the old keys.

**Cause.** `awaits_absent_replicas` excuses the stall because the owner "still serves reads". With two domains each barrier needs etcd, and the excuse ignores `lacks_coordinator`.

**Not fixed.** Denying that excuse to an owner with `lacks_coordinator` ended the scenario's failure in an experiment, which confirms the cause. Its side effects were not examined.

**Test.** `OwnerWithoutEtcdKeepsAnUnreadableRange` in the simulator is the expected failure.
