# A rebuild that is rehearsed from a snapshot halts the live cluster, and can delete its objects

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A snapshot was restored into a separate etcd, on the same network and with the same `cluster_secret`. `rebuild --halt` there sealed the live
targets, the live nodes followed the rehearsal's controller, and the live cluster halted in 22 of 24 runs. A DELETE that was sent to the rehearsal's gateway
deleted a live object in 2 of 16.

**Cause.** A snapshot has the cluster id and the address of every node. Only the secret decided which processes could call each other.

**Options.**

| Option | Outcome |
| --- | --- |
| `rebuild` writes a nonce, which the controller or each target reads back | Not built. Controllers and gateways that start on the snapshot reach the live nodes without any rebuild |
| Nodes follow only the controllers that their own etcd lists | Not built. The snapshot lists the live ones, its routes name the live gateways, and a failover would need etcd |
| The handshake compares etcd's cluster id | Not sufficient. etcd derives it from the peer URLs, and a single member can be restored with the original's |
| The same, plus the name and client URLs of a single member | Chosen. It covers every RPC, in both directions |

**Fix.** Each process reads etcd's member list before its first other request, and keeps the hash. The handshake carries it in a field that 0.2.0 ignores, and
fails if the two differ. A connection therefore needs no request to etcd. After a mismatch both ends read the list again, at most four times a second, so nodes
that run through a real restore still reach each other and halt.

**Cost.** One request to etcd per thread at its start. A process that has never reached etcd accepts no connection. When etcd is restored with another id,
a running node refuses new processes for about 250 ms. A change between one member and several [caused a regression](etcd-growth-leaves-outdated-ids.md), which is fixed.

**Limits.** In 0.3.0, a rehearsal [still reached live nodes of earlier versions](rehearsal-reaches-older-nodes.md), which send no id. Two etcd clusters with
the same names, token and advertised URLs, such as two single members that both advertise `localhost`, have the same id. So has
a copy by `--force-new-cluster` with several members. Since 0.4.0 a [setting](forced-etcd-copy-reaches-live-nodes.md) separates those.

**Tests.** `test_rehearsal.py`, of which three tests failed before the fix, and `TransportTest.RejectsPeerThatUsesAnotherEtcd`.
