# A full cluster could not record a revocation, so a rebuild undid it

**Found by** an independent tester (a model) of buckets and keys, in 3 of 3 runs.

**Symptom.** After a full cluster's gateways had restarted, `credential revoke` and `key remove` failed after 15 s with "the change is in effect, but would be lost with etcd".
After a loss of etcd and a rebuild, the revoked credentials worked again. Without the restart, the ranges' reserved bytes hid the bug.

**Cause.** The record of a revocation or a key was an ordinary write, which needs admission.

**First fix (0.3.0).** After a 507, the recorder writes without admission, as for a bucket's definition, if all records of revocations, keys and deleted buckets then fit in 1/24 of a zone.
By calculation that is 360,000 revocations with zones of 1 GiB, and 350 with 1 MiB. A checkpoint leaves a sixth of a zone free; [lifecycle rules](full-cluster-refuses-lifecycle-rule.md)
may take half of that, and these records a quarter. Concurrent recorders copy the same names from etcd, so their writes do not add up. No format or message changed.

Another independent tester (a model) found that the same failed while a target was down, because a full cluster then answers 503 for the restart grace period. The recorder now also falls back after that answer.

| Rejected option | Reason |
| --- | --- |
| No limit | Live index entries without admission [once stopped all deletes](tags-block-deletes.md), and a full cluster must be able to delete |
| The command gives up at the first 507 | The first version did. By reading the code, `key enable` could then fail on the result of an earlier synchronization, and a 507 can be intermittent |

**Cost.** On a full cluster, each change lists all these records. Beyond the limit, a gateway repeats that after a pause of 1 s until there is space.

**What remained.** Beyond the limit, no new change was recorded. A revocation was in effect, but its command failed after 15 s, and a loss of etcd undid it.

## The summary (0.4.0)

The drives cannot hold any number of revocations in bounded space, but they can hold a bound on them. Beyond the limit, the recorder rewrites one record with the latest
expiration of the unrecorded revocations, a flag for removed keys, and etcd's rebuild id. The command then succeeds, with a warning. The record has no effect while etcd has that id,
and it is cleared once the individual records fit. A recorder that finds another id adds two revocations to etcd before any key can be enabled:

- `lost/credentials/GENERATION/EXPIRATION` invalidates the earlier credentials that expire by then, so also some that nobody revoked. That is the price of failing closed.
- `lost/key-removals` makes `key enable` demand `--not-removed`, because the cluster no longer knows which keys were removed.

Both are ordinary revocations, so they reach the drives, or the next summary. A cluster that is not finalized writes no summary, because 0.3.0 would ignore it; its commands fail as before.

| Rejected option | Reason |
| --- | --- |
| Adopt the expiration as the existing cutoff (the first design) | A cutoff also covers credentials that are issued later. After one revocation of credentials with ten years left, no new ones would have worked for ten years. Tokens therefore carry a generation: the summary's version at the last such rebuild |
| A time of issue in the token instead | It would depend on the clock of the machine that issues |
| A new name for each summary, and a delete of the previous one | Each delete leaves a tombstone in the index, so the space is not constant |
| Clear the summary without a compare-and-swap | A slow recorder would discard the summary of a revocation that another one has just acknowledged |
| Never clear it | A rebuild years later would invalidate credentials for a shortage that lasted a minute |
| Detect the rebuild by etcd's revision | Two rebuilds into an empty etcd can have the same one |
| Only the flag, for credentials too | The operator would have to choose between reissuing every credential and reviving revoked ones |

**Cost.** Each synchronization reads one more key. Authentication compares two more integers, and takes a lock only for credentials from before such a rebuild.
While the cluster is full, nothing is pruned, and a key that is added beyond the limit needs `key enable --derive-secret` after a rebuild.

**Tests.** `test_changes_of_keys_on_a_full_cluster_survive_loss_of_etcd` and `ClusterThatRefusesWritesAsOverloadedRecordsRevocations`. `ReserveLimitTest` deletes every object with both the rules and the records at their limits,
for three sizes of zones and objects; 20 other seeds passed too. The summary has `RevocationSummaryTest`, `test_deletes_replace_the_summary_by_the_revocations`, and
`test_full_cluster_records_any_number_of_revocations`, which was the expected failure and now also rebuilds the full cluster.
