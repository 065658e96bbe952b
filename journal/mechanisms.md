# Mechanisms

This is a dense summary of the protocol and the control plane in 0.4.0, with links to their source. [docs/architecture.md](../docs/architecture.md) introduces the terms, and
has the invariants to which the numbers in parentheses refer. [space-management.md](space-management.md) covers GC and repair.

| Term | Meaning |
| --- | --- |
| range | An interval of (bucket id, key), owned by one gateway thread: the unit of logging, checkpointing and GC |
| epoch | A range's ownership number. For any key it grows with every move, split and merge |
| segment | Three replicas in three failure domains, written by one range in one epoch. Each replica takes one zone |
| record | An envelope, metadata and a payload (a chunk) of at most 96 KiB. Zone append gives it a different offset on each replica, so it is addressed by segment and record number |
| LSN | A record's position in its range's log |
| root | A range's record in etcd: interval, owner, epoch, checkpoint, and the log segments after it (the tail) |
| seal | A replica's final refusal of appends and barriers |

## Writes and reads

The owner locks the key, validates the request against the committed state, assigns the next LSN, and sends the record to one
log segment. Concurrent records share a round, and payloads are written only there. If a replica makes no progress, the
owner sends the uncommitted records, with the same LSNs, to a standby segment. So a dead target costs one hedge delay.
One CAS lists about a second's supply of standbys, with spares for any two failures. A standby gets its zones one hedge delay before its first record.
Under load, a thread [batches](../src/runtime/batch_pacer.h): it polls every 1 to 2.5 ms, and starts a round every fourth time, unless a read arrives or waits. It stops if that lowers the rate of writes, as it does when clients wait for each response.
A write has a [fixed layout](../src/protocol/range_call.h), and the owner starts a coroutine for it only if a step has to wait.

A round leaves the gateway once: one replica's target [relays](../src/protocol/relay_messages.h) it to the other two, and returns all three replies. After half a hedge delay, the owner asks it which replica is late.
Hedges, barriers and rounds over an [untested or failed link](../src/segment/target_monitor.h) go to each replica directly, as all do with `replication = "direct"`.

A suspension stops a host's clocks, so the replies to a round carry the targets' times. If two do not [confirm a write's date](../src/gateway/clock_check.h), a sender on the owner's host has it corrected before the acknowledgement.
Each change stores a [mark](../src/protocol/key_mark.h) with its key for 30 minutes, by which any owner [recognizes](../src/range/late_request_rule.h) a request that may have been sent before it.
Once a write has an LSN, any failure is an unknown outcome.
A large body is staged as a stream of chunks, and becomes visible with one last record. A retried append is recognized by
its bytes, which works after any failover.
For a copy, the owner has [three targets copy the chunks](../src/maintenance/chunk_copier.h), as in GC, and logs their locations. A gateway reads them only
for a digest that the source lacks, such as a trip's MD5, and sends them only if that copy fails.

For GET the owner returns locations. The gateway that holds the client reads the targets itself, hedged across replicas, and
verifies each chunk's CRC and a hash of its key, version and offset. If GC has moved a chunk, it asks again for the same
version. Reads have a window, so their backlog waits in the gateway and not ahead of heartbeats.
To finish after an overwrite or a delete, a GET has its owner [retain its chunks](retained-chunks.md). For a later owner, it saves all its locations early, and [leases](../src/range/read_leases.h) their segments. A lease ends when space is short, or when its dead segment would need a repair.

The [followers](../src/gateway/follower_registry.h) of a trip on one thread share a subscription at its owner, which [notifies](../src/gateway/change_notifier.h) them of each commit.
A notification is only a hint: the bytes come from an ordinary read. A follower reads no more than its socket accepts, so a stalled one holds no buffer.

Writes wait in [one queue](../src/maintenance/write_queue.h) at their owner, which serves them as fast as commits and GC permit. Credentials take turns, and otherwise
the earliest first attempt is next, through whichever gateway it came. Beyond a fixed allowance in flight, or after a refusal, a write sends a ticket, and
its payload after the grant. Other requests, and all before an upgrade is finalized, take turns at their sender. A write that is over a second from its turn is refused at once. Bulk reads get a guaranteed rate, and more only
while appends do not slow down.

When GC converts a segment to a [coded one](erasure-coding.md), the owner moves the index entries only once it has checked every member.

The index is an in-memory LSM tree whose blocks have the [same bytes](../docs/on-disk-format.md#index) on zones. A checkpoint writes the
new run and a manifest, then moves the root. The tail is bounded, and blocks load on demand, so failover time does not
depend on the object count.

## A worked recovery

Gateway A owns a range in epoch 7. Its root lists a checkpoint at LSN 100 and segment S on targets 1, 2 and 3. A pauses, and target 3 is down:

```
target 1   101 102 103         101 and 102 were acknowledged
target 2   101 102     104     103 and 104 were in flight
target 3   101 102 103     105
```

1. The controller misses A's heartbeats, and writes owner B and epoch 8 by CAS. A can no longer change the root (invariant 6).
2. Unless the controller has watched etcd without interruption since A served, B asks the targets for their highest root sequence
   and checkpoint LSN, to rule out a restored etcd (10).
3. B seals S, and the standbys, on targets 1 and 2, which return their record lists. One intact replica that has not restarted
   suffices, because it has every committed record (1). Had both restarted, B would wait for target 3 (5).
4. B keeps the gap-free prefix of the union, 101 to 104, and copies 103 and 104, which may lack replicas, to a new segment. If the prefix
   ended below an LSN known to be committed, B would refuse to serve.
5. One CAS fixes the end of S at 104 and lists new segments. B replays the tail and serves.

If step 4 gets no segment, as with only two failure domains, B keeps trying, and meanwhile answers reads from a
[separate replay](../src/range/read_only_state.h) of 101 to 104. It refuses the keys of the records that it cannot prove committed,
because a later recovery may keep or drop those. Each record reports the committed LSN, and an idle log adds an empty one for its last write.

When A resumes, its appends and barriers meet the seals (3, 4), and its queued mutations get 503 (9). When target 3 returns,
105 lies beyond the fixed end, so no later owner applies it.

A planned move, split or merge copies no data. The owner checkpoints and closes, and the controller rewrites the roots in one
transaction; each reference to a checkpoint carries a key interval.

## The controller

One controller is active, and requests never wait for it. It hears heartbeats, which slow down as the cluster grows, and distributes the
cluster map in a tree. The threads of a gateway [share one heartbeat and one map](../src/cluster/membership.h); a stuck thread is missing from it, and loses its ranges. A silent target is `down`, and after the restart grace period `lost`, which starts [repair](space-management.md#repair).

**Failure detection** has one kind of evidence. A node whose request is late [probes that link](../src/cluster/link_monitor.h) five times per
second with 10,000 bytes each way, and reports it once three probes were lost or late without eight good ones in between. The controller then has a few witnesses
[test both ends](../src/controller/cross_check.h), and [excludes](../src/controller/exclusions.h) few nodes without which the rest can serve, such as a gateway
that misses another gateway or three failure domains, or a target that most gateways miss. An excluded node is `unreachable` until its
links have worked for 2 s, or for up to 34 s if the fault repeats: a gateway has no ranges and is not ready, and a target gets no new
replicas. The last gateway is never excluded, nor is a node whose loss resembles that of the others. A node without heartbeats is `down`, except a target that the witnesses reach. Targets that
cannot reach each other copy through a gateway. The controllers test their links too, and a standby with fewer failed ones
[takes over](../src/controller/takeover.h). Without a controller, each gateway [decides its own readiness](../src/cluster/readiness.h) from the same probes.

A node whose call to etcd is late [continues with the fastest member](../src/cluster/etcd_client.h). If every follower is slow, the controllers
[have etcd transfer its leadership](../src/controller/control_plane/etcd_supervisor.h).

A gateway can also be slow although its probes succeed. After a range has stalled on it, the other gateways are preferred as owners for 30 s to 16 minutes.
A thread whose requests wait far longer than the others' gets [a share that follows its capacity](gateway-capacity.md).

Ranges split by index size, move or split when a thread's load stays above the mean, and merge when cold. Changes slow down when they
repeat, the thread has spare capacity or writes wait for zones, and stop while nodes are late.
One key, or strictly ascending keys, cannot be divided.
[controller_config.h](../src/controller/controller_config.h) has the thresholds.

## Targets

One thread serves a target's drives. It verifies each payload's checksum while it copies the record into the drive's buffer, and replies once
the batch is durable. Log appends have priority over client reads, and those
over background work. When active zone slots run out, the least recently written replica is sealed. A failed flush fails the drive until
a restart, and a slow drive or target is avoided for new segments. A scrubber reports damaged replicas for repair.
GC and repair copy directly between targets, unless their link has failed. While drive writes queue, one target reads GC's survivors for all three. Unless GC is behind, a target paces its copies to free space only somewhat faster than the log uses it. [target_config.h](../src/target/target_config.h) has the settings.

## RPC

Each thread keeps one TCP connection per peer and lane (control, append, bulk, probe). Above 64 peers, a gateway's threads [share](../src/rpc/connection_sharing.h) those that they rarely use. Requests are pipelined, and never sent twice.
A server drops one whose timeout has passed.
[frame.h](../src/rpc/frame.h) defines the frames, and [tcp_transport.h](../src/rpc/tcp_transport.h) the limits. Both ends prove by
HMAC-SHA256 over two nonces that they share a cluster secret. Only TLS protects later frames.
They must also [use the same etcd](../src/rpc/etcd_identity.h), because a snapshot that is restored elsewhere names the live nodes.
A [rehearsal](../docs/rebuild.md#rehearse-a-rebuild) also adds its name to the proofs.

## Buckets

Keys are prefixed by a bucket id that is never reused. DeleteBucket has each range close the bucket's generation if it holds
no object, then removes the bucket by CAS. A request that finds its generation closed reads etcd: either the bucket is
gone, or it increments the generation, which cancels the deletion. A stale bucket cache is therefore harmless.
A change checks its client immediately before its CAS, which any later change of the bucket makes fail. Clients see a bucket's settings
only once its first range has logged them. The index records the ids of each name's removed buckets, whose tombstones keep
an append-only credential from recreating a trip in their successor.

## Upgrades

Each binary supports an interval of [cluster versions](../docs/on-disk-format.md#cluster-version), which it states when it registers and in every handshake.
Readers accept every format, and a writer or sender of a new one first asks `is_feature_enabled()`. A range uses the version in its root, so no later owner sees a feature as off.
The active controller [raises the version](../src/controller/upgrade_manager.h) on command, once every registered node supports it. A changed fixed-layout message gets a new method id.

## Rebuilding etcd

The index has a copy of each bucket's definition and each revocation. A [rebuild](../docs/runbook.md#rebuild-etcd) seals every replica, gives each key
to the highest epoch that has a manifest or a first record, replays that epoch's log, and writes new roots. A failover's
decisions are at first only in the root, so its new owner resets nothing that they made dead until the zones record its epoch (8).
The drives list the cluster's targets, so a rebuild knows which it lacks. A new target gets no replica until earlier ones in three failure
domains, or else all that can write, have stored its id.
