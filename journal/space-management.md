# Space, garbage collection and repair

This is a dense summary of the rules in 0.4.0. [docs/architecture.md](../docs/architecture.md) introduces the terms.
Each range manages its own segments. [maintenance_config.h](../src/maintenance/maintenance_config.h) has the settings.

## Zone classes

A replica accepts records only after its target has reserved a zone for it. Each reservation has a class, and each class a
*floor*: the free zones that it must leave on the target. [zone_floors.h](../src/policy/zone_floors.h) derives the floors from the
target's size and the range count.

| Class, highest floor first | Used for | Duty |
| --- | --- | --- |
| data | New payloads, moves and large repairs | None |
| overflow | Resent payloads, recovery's rewrite, checkpoints, groups of GC victims, urgent or small repairs | None |
| reclaim | The survivors of the victims that one output empties | All their moves commit together, or the segment is reset |
| log | Records without a payload; merges of the index | A checkpoint follows, and frees the log segment or the merge's input |
| checkpoint | A checkpoint; recovery's rewrite | It replaces earlier segments, or is reset |

The last three *borrow*. A step borrows only if it gets no zone of a higher class.

1. **Floor.** Only the target grants a zone, and never below the floor. Gateways' estimates affect only pacing.
2. **Space first.** A write claims reserved bytes before it gets an LSN, so no append fails for lack of space.
3. **Three or none.** A caller that a target refuses returns its other reservations. For the data class, the log first asks again for 0.6 s.
4. **Undo.** A step that borrows frees as many zones as it takes, or is undone, after a crash by the next owner. So the number of faults does not matter.
5. **Quota.** The exceptions are three segments per range, which the overflow floor includes: rewritten payloads, a checkpoint segment, and
   unmerged index entries. Mutations and GC wait for the merge rather than exceed that, unless it gets no zone.
6. **Order.** A step waits only for lower classes. A payload that has an LSN and gets no overflow zone ends its epoch, and its outcome is unknown.

Deletes, GC and failover therefore work on a full cluster. A [model](../tests/unit/range/zone_class_model_test.cc) checks that
exhaustively. It omits two temporary costs that must also fit below the overflow floor: a merge keeps a partly read segment of each
run, and a shared victim is free only when every range has copied its part. Those [victims are limited](../src/maintenance/shared_victim_quota.h), and leave GC's last zone. Lost targets and offline zones can break a floor. One
free zone in each of three failure domains then still suffices for failovers and deletes, unless a fault occurs while the log holds it.

Floors and open segments cost five zones per target and about six segments per range. Write amplification keeps falling up to about 1,000 zones per target.

## Segment states

```mermaid
stateDiagram-v2
  direction LR
  [*] --> Standby: the root lists it
  [*] --> Spare: it covers two failures
  Standby --> Reserving
  Spare --> Reserving
  Reserving --> Open: three zones granted
  Standby --> Retired
  Spare --> Retired
  Reserving --> Retired: refused
  Open --> Retired: full, idle or failed
  Open --> Full: no other serves barriers
  Full --> Retired
  Retired --> Disposable: no chunk can commit
  Disposable --> [*]: leaves the root, reset
  Retired --> Closed: a checkpoint covers it
  [*] --> Closed: survivors or index blocks written
  Closed --> Uninstalled: a new manifest refers to it
  Uninstalled --> Installed: the root moves
  Closed --> Installed: holds the new manifest
  Uninstalled --> Closed: checkpoint undone
  Installed --> Closed: a later checkpoint omits it
  Closed --> [*]: unreferenced, released, reset
```

[SegmentTable](../src/range/segment_table.h) asserts each transition.
GC and repair copy only segments that the root does not name, and that no writer has pinned.

## Pacing

*Pressure* rises from 0 to 1 over a target's last free zones above the data floor. It sets two rates, whose unit of time is the measured
duration of an evacuation:

- **GC's rate** grows with the square of the smoothed pressure. A range's share of it is its share of the garbage.
  While the pressure stays high, its unit of time shrinks to the duration of a copy. Near the floors its groups shrink. If three copies exceed 90% fill, more of them then run concurrently.
- **Writes** may use a share of the zones above the floor. That share falls while the pressure stays high, so GC keeps the zones that its groups need.

The free zones of a few much emptier targets count toward neither rate.
Waiting writes proceed in the order of their first attempt. One that finds no space within a second or two is refused: with 507 if
neither GC nor moves of replicas can free space, or if three copies exceed 90% fill, garbage is scarce and it has been retried for seconds; otherwise with 503. There is no 507 during a
failover or a target's restart grace period.

## Garbage collection

1. A range scores its segments by `(1 - u) / u * sqrt(age)`, where `u` is the live fraction. Nearly full ones need more pressure.
2. The best victims on one triple of targets form a group. Their survivors are sorted by modification time, so that they expire together.
3. An *evacuation* reserves new segments on those targets, and each target copies from its own replica. No segment stays open: the copy
   ends when the last one is full, and the rest of the last victim joins a later group.
4. Log records move the chunks that are unchanged, and another releases the victims. Their zones are reset after the next
   read barrier, which needs no zone.

While a victim's third target is absent or slow, GC writes two copies and *defers* the third. The victim's replica there stays as
the *backing replica* of the survivors, until repair has written the deferred replica.

After a split, the range that contains the start of a segment's key interval is its *primary*. Only the primary collects, repairs or
releases it. It polls the other ranges, whose answer "no references" is permanent, so there is no reference count.

## Placement

Ranges write to a bounded set of target triples, each in three failure domains. That makes GC's copies local. More triples speed up
repair, but raise the [risk](../docs/promises.md#failure-model) from three simultaneous losses. A target's share follows its capacity and favours emptier targets. Replicas are moved
only if turnover does not even out the fill, or at once above 90% and while writes wait for zones.
Coded segments use a bounded number of [target sets](../src/segment/member_sets.h), and so do their repairs.

A segment holds only as much as its smallest zone. If zone sizes differ, the cluster uses the size at which the most data fits: a target with smaller zones
gets no new data, and a larger zone counts as one of that size. A segment that a drain will rewrite onto smaller zones counts in full. A target counts as having its smallest zones. When the size grows, GC merges the old segments.

## Repair

A replica counts toward health, node removal and the erasure of stale drives only once it is *verified*: the current boot of its
target has allocated it, or has reported all its committed records.

| State of a segment | Action |
| --- | --- |
| One intact copy | Repaired first, ahead of ingest |
| A target down for less than the restart grace period | Waits |
| A lost or draining replica | Repaired. A large repair above 90% fill pauses while writes wait for zones, and runs only if it leaves 2% of the zones above the data floor |
| A missing, short, damaged or deferred replica | Repaired at any fill |
| Its reachable replicas lack a record, or it does not fit in the destination's zones | GC moves its live records instead |
| In the root, or open | First closed, and removed from the root by a checkpoint |

That fill omits the capacity that a large failure domain cannot use. A copy to such a domain does not wait while the domain stays below 90%.

Each target admits a few copies, and paces them by their measured cost. A failed repair delays no other. A target copies the union of the other replicas with the same record numbers, so the index does not change. One log record then
replaces the old replica, which is reset after every range has adopted the new list.

Each range compares its table with the targets' zone reports. That finds defective replicas, and *orphans*: replicas or
reservations that nothing lists. An orphan is reset after a read barrier, which a deposed owner fails.

## Lifecycle

Each range scans the prefixes of its buckets' expiration rules, and then reads the rules from etcd again. An object that changed after
the scan is not deleted, and nothing expires while etcd is unreachable. A change of a bucket's settings is acknowledged once each of its
ranges has committed the expirations in progress, and refuses those of earlier versions. An unfinished request body expires five minutes after its gateway has stopped receiving it.

## Kept objects

A [kept](../docs/deleted-objects.md) version is an entry among the index's uploads, so GC, repair, splits and a rebuild treat its chunks as live without knowing of it. A restore makes it the key's object again, with the same version.
A bucket's `--keep-deleted` is logged in each of its ranges before the command succeeds. The lifecycle scan drops expired entries.

For the default budget, each range reports its kept trips as up to 16 pairs of a deletion time and a size. The controller answers with the time up to which they exceed 1% of the capacity, and each range evicts those.
[KeptTripBudget](../src/maintenance/kept_trip_budget.h) decides when writes need all of that space.
