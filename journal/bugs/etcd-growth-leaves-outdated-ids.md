# After etcd grows from one member, reads fail during a later outage of etcd

**Found by** an independent tester (a model) of [the handshake's etcd id](rehearsal-halts-live-cluster.md), which caused it. No release had it.

**Symptom.** etcd grew from one member to three, and a target restarted. Later etcd lost its majority, and a pause of the targets closed their connections.
All 40 GETs then got 503 until the majority returned, with "the peer uses another etcd" in the log.

**Cause.** The id of a single member differs from that of several, and a process read it again only after a failed handshake. The restart updated the gateways.
The other targets kept their connections and the old id, and could not read the new one when they needed it.

**Options.** Only the last two were built.

| Option | Outcome |
| --- | --- |
| Ignore the member's name and URLs unless both peers have seen a single member | A single-member copy by `--force-new-cluster` would reach a live cluster of three |
| Read the member list from a member without a leader | No help while all members are down, and a removed member can have an old list |
| Poll the member list, and nothing else | Nodes differ until their next poll. Adding a second voter ends the majority until it starts, which would preserve that difference |
| A process also accepts the id that each of its etcd's members would have alone, and answers with it | Chosen. Growing and shrinking need no request to etcd and no timer |
| Poll the member list every 5 s as well | Chosen, for a single member that is renamed, gets other URLs, or is replaced |

A poll is one attempt, because the usual retries of 320 targets would load an etcd that has no leader. It never adopts another cluster id, which may be that of a reinstalled member.

**Cost.** One request to etcd every 5 s from each target, controller and gateway thread. Its load was not measured at production's size.

**Limit.** If etcd's only member is renamed, gets other URLs or is replaced, a node must reach etcd once afterwards to connect to the nodes that have.

**Tests.** Both of `EtcdIdentityTest` failed before the fix. The tester's case now returns 200 for all 40 GETs, in one run.
So does a variant that renames the only member, where all 40 got 503 before.
