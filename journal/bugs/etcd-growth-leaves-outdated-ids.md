# After etcd grows from one member, reads fail during a later outage of etcd

**Found by** an independent tester (a model) of [the handshake's etcd id](rehearsal-halts-live-cluster.md), which caused it. No release had it.

**Symptom.** etcd grew from one member to three, and a target restarted. Later etcd lost its majority, and a pause of the targets closed their connections.
All 40 GETs then got 503 until the majority returned, with "the peer uses another etcd" in the log.

**Cause.** The id of a single member differs from that of several, and a process read it again only after a failed handshake. The restart updated the gateways.
The other targets kept their connections and the old id, and could not read the new one when they needed it.

**Fix.** Every process polls the member list every 5 s. A second voter counts only once it has started: a third independent tester (a model) showed that otherwise only some nodes learn of it before the majority ends.

| Other option | Outcome |
| --- | --- |
| Ignore the member's name and URLs unless both peers have seen a single member | A single-member copy by `--force-new-cluster` would reach a live cluster of three |
| Read the member list from a member without a leader | No help while all members are down, and a removed member can have an old list |
| A process also accepts the id that each of its etcd's members would have alone, and answers with it | Built, and undone. Another independent tester (a model) showed that a copy of one member with its name and URL then reached the live nodes, halted them, and deleted an object |

A poll is one attempt, because the usual retries of 320 targets would load an etcd that has no leader. It never adopts another cluster id, which may be that of a reinstalled member.

**Cost.** One request to etcd every 5 s from each target, controller and gateway thread. Its load was not measured at production's size.

**Limit.** After etcd has grown from one member or shrunk to one, or that member has changed, a node must reach etcd once to connect to the nodes that have.

**Tests.** `NodesThatHavePolledAMemberAdditionConnectWithoutEtcd`, `VoterCountsOnlyOnceItHasStarted`, and `test_copy_by_force_new_cluster_is_isolated` for the undone option.
The first tester's case returns 200 for all 40 GETs, and the third one's passed in 3 of 3 runs.
