# A rehearsal on a copy of etcd by `--force-new-cluster` reached the live nodes

**Found by** an independent tester (a model) of [the handshake's etcd id](rehearsal-halts-live-cluster.md).

**Symptom.** One member's data was copied, started with `--force-new-cluster`, and grown to three members, all with their own names and URLs. A rehearsal there delayed
live appends by 7 to 20 s, and its gateway registered in the live cluster. None of five runs halted it or lost data, but nothing prevents what an unisolated rehearsal has done before: a halt, and the deletion of a live object.

**Cause.** The option keeps etcd's cluster id, which is all that the handshake compares if both sides have several members.

**Attempts to infer a rehearsal.** These were worked out, and not built. Each can make a live cluster refuse its own nodes, or does not work.

| Option | Why it fails |
| --- | --- |
| Hash all members | Every replacement of a member changes the id, which makes [this outage](etcd-growth-leaves-outdated-ids.md) possible in every cluster |
| Require a common member id | The copy keeps the id of the member that it was copied from |
| Require a common name or URL | The copy looks exactly like a live etcd whose members have all moved to new hosts. Nodes that still have the old `etcd_endpoints` could not read the new list, and would refuse the restarted ones throughout the rolling restart |
| Store a nonce in etcd | The copy has it too |

**Fix (0.4.0).** No inference can work, because the copy equals a live etcd that has moved. So the operator declares the rehearsal, with the setting `rehearsal = "NAME"`.
The name is part of the input of both proofs of the handshake. A live node of any release therefore rejects the rehearsal's as it rejects a wrong secret, in both directions,
and needs no change. Without the setting the proofs are those of 0.3.0. The name is also [stored on the drives](rebuild-believes-copied-drives.md#declared-rehearsals).

| Rejected option | Reason |
| --- | --- |
| Another `cluster_secret` for the rehearsal | It isolates the nodes too, but the stored keys then cannot be decrypted, and nothing marks the drives |
| A field in the handshake | Earlier releases would ignore it |
| Remove the comparison of etcd ids | It still stops most rehearsals whose operator forgets the setting |

**Limits.** The setting cannot protect a live etcd whose endpoints the rehearsal is configured with, and a forced copy without the setting still reaches the live nodes.
The runbook names both, and still forbids the option, which [can also corrupt etcd](forced-etcd-members-diverge.md).

**Tests.** `TransportTest.RejectsPeerOfAnotherRehearsal`, and `test_copy_by_force_new_cluster_is_isolated`. Its case with several members was the expected failure, and now has the setting.
