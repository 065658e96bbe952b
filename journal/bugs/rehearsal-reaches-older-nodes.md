# A rehearsal from a snapshot reached live nodes of version 0.2.0

**Found by** reading the code, when [rehearsals were isolated](rehearsal-halts-live-cluster.md).

**Symptom.** A snapshot of a live 0.2.0 cluster was restored elsewhere, with 0.3.0 processes and the same `cluster_secret`. In three runs, `rebuild --halt` reached the live
targets and refused their version. In two, the rehearsal's gateway registered in the live cluster, which stayed `degraded`. None halted it or lost data, but nothing rules that out.

**Cause.** Version 0.2.0 sends no etcd id in the handshake, and checks none.

**Attempts in 0.3.0.** These were worked out, and not built. None can protect against a rehearsal that itself runs 0.2.0.

| Option | Why it fails |
| --- | --- |
| Refuse peers without an id | A rolling upgrade needs them. The first upgraded node has the same etcd contents and the same peers as a rehearsal's |
| Refuse them once etcd is halted | The rehearsal's controller calls the live nodes before `rebuild --halt` runs |
| Record the etcd id in etcd, and refuse them if it differs | A snapshot of a 0.2.0 cluster has no such record |

**Fix (0.4.0).** Rolling upgrades now start at 0.3.0, so the first option has no cost: the handshake refuses a peer without an etcd id.
A [declared rehearsal](forced-etcd-copy-reaches-live-nodes.md) is also refused by the old node itself, because its proof differs.

**Test.** `test_rehearsal_sends_no_request_to_a_node_of_version_0_2_0`, which was the expected failure. Its node is a mock of the handshake.
