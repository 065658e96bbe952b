# A full cluster could not record a revocation, so a rebuild undid it (partly open)

**Found by** an independent tester (a model) of buckets and keys, in 3 of 3 runs.

**Symptom.** After a full cluster's gateways had restarted, `credential revoke` and `key remove` failed after 15 s with "the change is in effect, but would be lost with etcd".
After a loss of etcd and a rebuild, the revoked credentials worked again. Without the restart, the ranges' reserved bytes hid the bug.

**Cause.** The record of a revocation or a key was an ordinary write, which needs admission.

**Fix.** After a 507, the recorder writes without admission, as for a bucket's definition, if all records of revocations, keys and deleted buckets then fit in 1/24 of a zone.
By calculation that is 360,000 revocations with zones of 1 GiB, and 350 with 1 MiB. A checkpoint leaves a sixth of a zone free; [lifecycle rules](full-cluster-refuses-lifecycle-rule.md)
may take half of that, and these records a quarter. Concurrent recorders copy the same names from etcd, so their writes do not add up. No format or message changed.

Another independent tester (a model) found that the same failed while a target was down, because a full cluster then answers 503 for the restart grace period. The recorder now also falls back after that answer.

| Rejected option | Reason |
| --- | --- |
| No limit | Live index entries without admission [once stopped all deletes](tags-block-deletes.md), and a full cluster must be able to delete |
| The command gives up at the first 507 | The first version did. By reading the code, `key enable` could then fail on the result of an earlier synchronization, and a 507 can be intermittent |

**Cost.** On a full cluster, each change lists all these records. Beyond the limit, a gateway repeats that after a pause of 1 s until there is space.

**What remains.** Beyond the limit, no new change is recorded and no revocation is pruned until space is freed. A revocation is in effect, but its command fails after 15 s
and names the limit and the remedy; `key add` and `key enable` warn. A loss of etcd in that period undoes the change.

**Tests.** `test_changes_of_keys_on_a_full_cluster_survive_loss_of_etcd` and `ClusterThatRefusesWritesAsOverloadedRecordsRevocations`. `ReserveLimitTest` deletes every object with both the rules and the records at their limits,
for three sizes of zones and objects; 20 other seeds passed too. `test_full_cluster_records_any_number_of_revocations` is the expected failure. It also checks the message,
the deletes at the limit, and that the revocation survives a rebuild after them.
