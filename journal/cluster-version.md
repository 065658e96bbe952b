# The cluster version

## The problem

Release 0.3.0 had no notion of a peer's version. Callers inferred it from `kNotImplemented` or `kNoSuchKey`, and writers always used their
newest format. A range can fail over to any gateway, and an old one ignores unknown fields of `LogRecord` and `Segment`. So it would drop a kept
object, or read coded data as plain data. No test had ever run two binaries together. 0.4.0 adds several formats and messages, so this came first.

## The design

As in TigerBeetle, nodes are installed first and switched afterwards. One integer, the cluster version, says what may be written. Readers
accept everything, and writers ask `is_feature_enabled()`. Version 1 is always stored as an absent field, so an unfinalized cluster has 0.3.0's bytes.

| Question | Options | Choice |
| --- | --- | --- |
| Who raises it? | The command, by a CAS that compares every node's key; the active controller | The controller. A transaction has at most 128 comparisons, and cannot compare a key that is yet to be created. The controller already serializes registrations |
| When? | Automatically once all nodes support it; on command | On command. Otherwise the last restart of an upgrade would end the possibility of a downgrade, before anyone has watched the release |
| Which version does an owner use? | Its thread's; its root's | The root's. A thread that has just started, or is cut off from the controller, would see a feature as off in a range that has used it. Every root update copies the thread's version, so a takeover needs no further write |
| One step or two? | Enable at once, and let targets follow; announce, store on drives, then enable | Two. With one, a loss of etcd in the first half second gives a rebuild drives at version 1 and logs at version 2 |
| How many drives first? | All; one in each of three failure domains | Three domains, because a rebuild does without at most two. A target that is down or has no free zone then blocks nothing |
| Where is a controller's version? | In the value of its key; a probe; a second key | A second key, written in the same transaction. 0.3.0 reads the first value as an address, and a stopped controller answers no probe. A downgraded controller rewrites only the first key, which the revisions show |

A `NodeRecord` has a similar trap. A controller of 0.3.0 keeps unknown protobuf fields, so after a node's downgrade its record would still claim 0.4.0.
The version therefore names the boot that it describes. Conversely, a node that registered with an old controller repeats its version in heartbeats.

### Races

- **A registration during the finalization.** The controller checks all nodes and starts refusing old ones without suspending in between. A registration is
  checked again after its record is stored, and before the reply. So an old node is either seen by the check or never answered.
- **A controller that is downgraded during it.** The CAS compares the term. An old controller that wins a later term reads the new record, and cannot parse it.
- **A CAS with an unknown outcome.** The term keeps refusing old nodes, and repeats the step. The next term reads what was applied.
- **A snapshot from before the finalization.** Usually the restore halts the cluster, and the rebuild takes the drives' version. If it does not, a target's report
  of a higher version repeats the finalization. A halt was the first idea, but a drive that a rebuild had lacked would then have halted the cluster at its second start.

## Refusing a binary that cannot be changed

0.3.0 ignores new fields, so each refusal uses a check that it has for another purpose.

| Situation | Check | What 0.3.0 prints |
| --- | --- | --- |
| An old node or command among new nodes | It prints the error frame of a failed handshake. New nodes put their interval in the frame's unused method id | `the caller supports at most cluster_version=1` |
| All nodes are downgraded | The controller, the target and `rebuild` parse the cluster record before they write. It now starts with an invalid protobuf tag. Gateways and the other commands need a controller | `etcd key=/zonestore/cluster is malformed`, or `is not a valid ClusterRecord` |
| All nodes are downgraded, and etcd is lost | A target fails a drive with any zone header of a higher format. The superblock moves to a zone with format 3 | `zone has format version=3` |

Rejected: a new `kProtocolVersion`, which gives no readable error and needs both framings during the upgrade; the halt key, which tells the operator to run
the old rebuild; the drive file's version, which ZNS drives lack; an unreadable leader key, which 0.3.0 takes for a vacant term.

The handshake now also refuses peers without an etcd id, which are 0.2.0 and earlier. That allowed deleting their fallbacks in the bucket manager, the
predecessor lookup, moves, the target list, drive removal and the rebuild. Code for their *stored* data stays.

## What the real binary showed

The first run with two binaries found what the simulator cannot, because it has no handshake. Only the active controller knew the version. A standby therefore
reached a restarted 0.3.0 gateway that the active one refused, and the active one resigned after 2.4 s as badly connected. Standbys now poll the record until it is final.

Two wrong guesses were in the test. A restarted controller at the leader's address takes the term at once, so restarting the old leader does not activate an upgraded one. And an old
gateway does not exit when its handshake fails: it stays unready, and logs the reason.

`tests/fixtures/stored_clusters/0.3.0.tar.xz` was written a few commits before the release. The four source files that changed afterwards
change no stored byte, only a check and the rebuild's choice of manifests, so no second archive was added.

Two changes of 0.4.0 need no gate. The failure detector's new methods are only questions, and both releases tolerate `kNotImplemented`; a gate would have left an
unfinalized cluster without any cross-check. And 0.4.0 no longer stores a filter of earlier uploads, whose absence 0.3.0 reads as "unknown", the safe value.

## Measurements

| What | Result |
| --- | --- |
| The audit of an upgrade with 2 gateways, 4 targets and 3 controllers: half of the nodes, owners' crashes in both directions, a downgrade, the rest, finalization, old nodes, a rebuild | 29 s, no violation |
| `zonestore_simulator --upgrades`: 150 seeds, 300 with `--rebuilds`, 150 with `--full` | No failure |
| The 17 tests of `tests/fault/test_partitions.py`, through a wrapper that selects each node's binary: old controllers and new nodes; new controllers and half of the nodes; new controllers and old nodes | 17, 17 and 16 pass. The failure is an MTU fault among 0.3.0 gateways, which 0.3.0 fails too |
| Six mutations of the finalization and the rebuild, such as no second check of a registration | Each fails its scenario in `upgrade_test.cc` |

## Limits

- The simulator runs one binary. It tests the gate's transitions, and only the audit tests mixed releases.
- An old controller that is started after the finalization can win an election. It then fails to load the cluster and resigns, which delays a failover by `isolation_timeout`.
- The handshake closes no existing connection. An old gateway that was removed but left running can forward requests until it reconnects. It owns no range.
- A rebuild gives each range the time of the announcement, and not the slightly later time at which that range switched.
