# After `--force-new-cluster`, etcd's members can differ, and the status named a remedy that failed

**Found by** an independent tester (a model) of etcd's member changes, in one of six runs.

**Symptom.** All three members were killed. One was started with `--force-new-cluster`, and two empty ones were added. At the next controller failover the cluster
halted: "etcd went back from revision=79 to revision=36".

**Cause.** The members had different contents. That repeats with etcd 3.4.23 alone: after two writes of a key and the same steps, the first member had the second value
at revision 3, and the added ones the first value at revision 2. Presumably the option discards a log entry that the database has already applied. Each renewal of the controller's term
then succeeds on only some members. ZoneStore cannot repair that, and the halt is correct.

**Remedies.** One of seven further attempts under load left the members at revisions 35, 75 and 35, and halted the cluster.

| Remedy | Result |
| --- | --- |
| The status: restart all nodes, and run `rebuild` | The rebuild succeeded, but the members still differed, and `key enable` failed |
| Then the runbook: an empty etcd, and `rebuild` | The health was `ok`, and all acknowledged appends were intact |

**Fix.** The remedy in the status now names an empty etcd, and the runbook forbids the option.

**Test.** `test_restored_etcd_halts_the_cluster` checks the remedy.
