# A rehearsal on a copy of etcd by `--force-new-cluster` reaches the live nodes (open)

**Found by** an independent tester (a model) of [the handshake's etcd id](rehearsal-halts-live-cluster.md).

**Symptom.** One member's data was copied, started with `--force-new-cluster`, and grown to three members, all with their own names and URLs. A rehearsal there delayed
live appends by 7 to 20 s, and its gateway registered in the live cluster. None of five runs halted it or lost data, but nothing prevents what an unisolated rehearsal has done before: a halt, and the deletion of a live object.

**Cause.** The option keeps etcd's cluster id, which is all that the handshake compares if both sides have several members.

**Attempts.** These were worked out, and not built. Each can make a live cluster refuse its own nodes, or does not work.

| Option | Why it fails |
| --- | --- |
| Hash all members | Every replacement of a member changes the id, which makes [this outage](etcd-growth-leaves-outdated-ids.md) possible in every cluster |
| Require a common member id | The copy keeps the id of the member that it was copied from |
| Require a common name or URL | The copy looks exactly like a live etcd whose members have all moved to new hosts. Nodes that still have the old `etcd_endpoints` could not read the new list, and would refuse the restarted ones throughout the rolling restart |
| Store a nonce in etcd | The copy has it too |

**Mitigation.** The runbook forbids the option, which [can also corrupt etcd](forced-etcd-members-diverge.md). `etcdctl snapshot restore` with other peer URLs gives another cluster id.

**Test.** `test_copy_by_force_new_cluster_is_isolated` is an expected failure if the copy has several members.
