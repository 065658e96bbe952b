# Rebuilding etcd from the zones

## Problem

A root says which manifest and which log segments are a range's state. Without etcd, the zones hold that state among older
manifests, manifests that were never installed, copies made by abandoned recoveries, and records of paused owners.

## Choices made by reasoning, without building the alternative

- **Each log record names its epoch.** An epoch's first record used to be a copy of the root, which grows with the tail. It also
  did not suffice: once a checkpoint frees that record, an abandoned rewrite of the same epoch cannot be told from the
  epoch's own log, and both can hold one LSN with different contents. The epoch costs 3 to 6 bytes per record. The first record
  now names only its manifests.
- **The rebuild writes no zone.** It could have recovered each range and written closed roots. That needs free zones, and an
  interrupted run would leave new evidence for the next one to interpret. It writes roots with closed log segments instead, and
  the usual recovery does the rest.
- **The operator states the number of targets.** Segment tables name most targets, but the whole state of a young range can be on
  three targets that nothing else names.
- **Access keys fail closed.** Logging revocations in a range would make revocation depend on that range and on free space. A
  rebuild instead disables every key until the operator enables it.

## What the simulator found

Scripted scenarios passed at once. With a rebuild forced into every random seed, 41 of the first 250 seeds failed.

| Seeds | Cause | Fix |
|---|---|---|
| 38 | Between the start of an empty etcd and the halt, gateways answered NoSuchBucket | A gateway reports a missing bucket only after a range has served it and the halt key is absent. A new root waits for three failure domains: in one trace it had served before any target was up |
| 2 | An object was acknowledged in a bucket whose interrupted creation had not logged the definition. It came back in `recovered-ID` | Each thread logs or confirms the definition before its first write to a bucket generation |
| 1 | Recovery had moved a payload-free record into the root because no zone could be written, so the log in the zones had a gap | The epoch's first record repeats the root's inline records, which are bounded at 112 KiB |

The next 600 seeds found that a rerun could not register a missing target that an interrupted run had already registered.

An interrupted DeleteBucket leaves its definition in the index, so I first treated an empty bucket that all its ranges had closed as
deleted. One seed in 1,000 then lost an empty bucket whose deletions had all been refused; a merge of ranges can make a partly
closed bucket look closed everywhere. The removal now leaves a tombstone in etcd, and any gateway that would answer from the
changed catalog first removes the definition. A definition therefore means that the bucket exists.

## Wrong assumption

I assumed that an epoch resets no zone before its first record commits, which makes the last manifest of the last visible epoch
always usable. A release can also commit through the root when the log is stalled. The rebuild therefore checks that a manifest's
index segments exist, and otherwise takes the previous manifest and requires its log to reach the same LSN.

I then judged the remaining window to be milliseconds, because a reset frees the zones that the first record needs. A seed showed
otherwise: with fewer than three failure domains up, an epoch inlined a record, reset the zones that held it, and could write
nothing for ten seconds. Recovery now keeps those segments in the root unless the cluster lacks free zones. The window remains on
a full cluster, for inline records and for a duplicate chunk that an uninstalled manifest refers to.

## A snapshot that lacks only a bucket

Roots change rarely on an idle cluster, so a snapshot can have every root current and lack a bucket. Comparing each range's
definitions with etcd would find that, but no bucket answer would be safe until every range had finished. Instead the first range
logs one catalog version, and each answer from the catalog compares it with etcd's. The cost is one range request and three etcd
reads per bucket operation or NoSuchBucket answer, and that those need the first range. Object requests do not.

## Epochs that the zones do not record

Three of 100,000 seeds failed in or after a rebuild, and one lost data ([simulation.md](simulation.md)). The first fix covered only
that seed's orphan. The cause was general: recovery stores its decisions in the root, resets follow from them, and a rebuild that
sees no trace of that epoch decides again. Listing every decision and every reset gave these cases. Each has a scenario in
`unrecorded_epoch_test.cc` that failed before its fix. Random seeds had found only three of them.

| Recovery | Then a rebuild | Seed | Fix |
|---|---|---|---|
| Dropped a GC move, and reset its destination | Replayed it, and lost acknowledged data | 67161 | Retain survivor segments and repair copies |
| Moved durable deletes into the root, and reset their zones | Brought a deleted object back, or refused at the gap | 5182 | Inline only records that need a rewrite, and keep their sources |
| Inlined a delete that had one copy, and reset the object's chunks | Missed the delete, and listed an object without data | | Retain all chunks |
| Rewrote a chunk, and reset its source | Chose an uninstalled manifest that referred to the source, and lost acknowledged data | | A later epoch's copy of a record disqualifies the manifests that contain it |
| Wrote one copy of a manifest, which was then damaged | Refused | 69337 | Take the previous manifest |
| (None) | Declared a damaged, partly stored record committed, so the range never served | | Read those records first |

Random runs now fail over with failing appends before three in ten losses of etcd. With the retention removed (the planted bug
`reset_before_epoch_recorded`), the 13th seed with `--rebuilds` loses data.

A wrong guess: that an epoch is recorded once its first record commits. The next recovery drops a first record that nothing
follows, and resets its zone, so it takes a second record or an installed manifest.

Considered and not built:

- **The rebuild skips a move whose destination is missing.** A reset that reached two of three replicas looks like two failed drives.
- **Targets store the decision in their superblock before a reset.** It would work with no free zone and two failure domains, but a
  full superblock zone needs a free zone itself, and the entries would need their own garbage collection.
- **No reset at all until the epoch is recorded.** The zones of failed rounds are often those that the first record needs.

The price: a range that fails over with no free zone at all can no longer free its last log zone. In 6,000 seeds that fill the
cluster to 85% or more, as many as 40,000 ordinary seeds contain, none then failed. A later one did (319421 with `--full`): two
recoveries each rewrote the same record next to a silent replica, and both copies stayed in the root and held a target's last
zones. Recovery now trusts a rewrite that the root lists, and one intact summary suffices to unlist a closed segment.

## Repair next to a target of unknown failure domain

A target that is missing at a rebuild is registered without its failure domain. In seed 59026 repair replaced a readable replica
by one in that domain. It now replaces the unknown target's replica first. With two such targets a collision is still possible, so
repair also replaces the second of two replicas in one domain.

## A bucket that was observed but never acknowledged

The manual allowed a rebuild to undo an interrupted CreateBucket, and random runs avoided bucket requests just before the loss of
etcd. Seed 316558 hit the case anyway, because the periodic refresh had not yet recorded the bucket after a long failover. It also
affected a client that retried the creation and was told that the bucket exists. Each thread now records or confirms the
definition before its first answer that shows the bucket, other than an object. Random runs now send bucket requests until the loss,
which showed in 1,500 seeds that a request waiting to reopen a bucket reported its removal before that was recorded.

## Silent targets after a restore

The restore check gave up after 5 s, and a scenario showed that the range then served an old object and later reset the newer
zones. If the only newer segment is on three silent targets, no other node differs from a cluster that was not restored, so no
bounded wait is safe. Always waiting would let three failed targets of 320 stop every failover and planned move. The wait is
therefore unbounded only if no target that answers has run since the range last served, which the restore procedure guarantees.
Exempting lost targets would only have delayed the wrong answer by the grace period, so the exemption needs an operator's drain.

That was too strict: an independent check lost three targets one at a time, each fully repaired, and a later power loss then needed
an operator. The controller now records in etcd that a lost target's repair has finished. After a restore it cannot do so for a
target that hides a zone, because the waiting range sends no report.

In random runs, the other faults stop before the failovers without writes. A drive wiped during them can hold the only copy of an
inlined, unacknowledged delete that a read has observed. Preventing that would mean refusing reads of that key whenever fewer than
three failure domains are writable, so it is a documented limit. No seed had failed this way; the order was chosen by reasoning.
Seed 50621 later did: a failover inlined an unacknowledged change of tags, reads observed it, and both drives with a copy were wiped
before etcd was lost. If replacing a drive destroys the last copy of an inline record, a run now lets the cluster recover before it
loses etcd. A copy that the product resets still fails the run.

## Detection as built

| Node | Halts the cluster when |
|---|---|
| Target | A drive has a higher generation than etcd, or another cluster id |
| Controller | etcd's revision decreases |
| Range owner | A zone names a higher root sequence than the root |
| Gateway | The first range has logged a higher version of the bucket catalog than etcd has. Every bucket operation and every NoSuchBucket answer checks this, and so needs that range |

Silent targets in three failure domains could hide a newer zone. So after a restart of all targets, a range serves only once
the silent ones are in at most two domains, not counting lost targets whose repair had finished. `zonestore status` names them; run `declare-lost` for those that will not return. In a cluster that
kept running, a range waits for them for at most 5 s, because heartbeats carry etcd's revision to the controller.

## The resulting algorithm

| Step | Detail |
|---|---|
| Fence | Rewrite the halt key, whose revision every later transaction compares. Seal every replica, so that no earlier owner can commit or read |
| Find epochs | Group the zone headers by epoch and key interval. Each key goes to the highest epoch that has a complete manifest or a first log record. The child of a split that has neither gets its part of its parent's final manifest |
| Find the checkpoint | Take that epoch's last readable manifest that contains no record which a later recovery has rewritten, or else the manifests that its first record names |
| Select the log | A record counts if its LSN lies between the first record of its own epoch and that of any later epoch. This excludes writes of paused owners and copies by abandoned recoveries. An uncommitted record without an intact copy ends the log. GC's survivor segments are not read |
| Replay | Open the checkpoint and apply the log in memory, as the next owner will. Read each bucket's definition from the index |
| Write | Replace the buckets and roots. The roots get new ids, an epoch 2^20 above and a sequence 2^32 above those in any zone. The last transaction restores the cluster id and ends the halt |

It reads zone headers, the summaries of each range's latest epochs, and a few index blocks per bucket and range. It reads
payloads only of partly stored records, and a range's whole index only if one of its segments was wholly or partly reset. Otherwise its memory
grows with the number of zones.

### What the zones retain

A failover stores its decisions in the root. Until the zones record the new epoch, by an installed manifest or two committed
records, a rebuild makes those decisions again and may reach others. So until then the new owner does not reset:

| Zones | A rebuild may |
|---|---|
| Survivor segments and repair copies | Replay a move or a repair that recovery dropped or never saw |
| Log segments with a copy of an inline record | Have no other copy |
| Log segments with a duplicate of a chunk | Select a manifest that was never installed, and that refers to the duplicate |
| Replaced replicas, and all chunks if an inline record deletes, moves or repairs any | Miss that record, which has fewer than three copies |

## What remains

- A change of bucket settings that was never acknowledged may be undone, even if a client has observed it.
- So may an unacknowledged write without a payload, such as a DELETE, if a failover could not copy it to three failure domains,
  and its remaining copies are then lost together with etcd.
- If three empty targets and a gateway start before any target with data, and a client creates a bucket, they form a new cluster that
  refuses the old drives as foreign. Do not wipe those; repeat the procedure with another empty etcd, without the empty targets.
- If gateways run on a restored snapshot before the halt, they may accept its access keys.
- If you skip step 1, the controller can miss the restore of a snapshot that is only seconds old. Detection then depends on the
  zones, and fails if all three targets of the newer segments are silent.
- Objects whose bucket definition is missing return in a bucket named `recovered-ID`.
- A restore is also missed if all three targets of the newer segments are silent, and one of them entered service after the snapshot.
