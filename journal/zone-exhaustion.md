# Zone exhaustion

## Problem

With three usable failure domains, every segment needs the same targets. If one had no free zone, deletes or a failover waited
for good: seeds 56541 and 78425 of 100,000, `--full` seed 411720, 3 of 40 seeds of `ReserveExhaustionTest`, and seed 20 of
`SmallZoneFullClusterTest` with empty objects. The final states all looked alike: about ten log and checkpoint segments of a
few KiB each.

Each failed append, restart or failover ends a segment early, and their number is unbounded, so no size of the reserve is enough.
The invariant has to be that **a fault does not reduce the zones that a target has free or can free**. Each step that takes a
zone during a shortage must either free one, or be undone.

## Method

Random seeds fail too rarely to compare versions. `ReserveExhaustionTest` (30% failed appends for 60 s on a full cluster) takes
1 s per seed. Temporary schedules also drew only clusters of up to five targets, filled them, and injected several times as many
drive faults, or 60 s of faults. The trace now shows each zone allocation with the target's remaining zones.

## Changes, in order

| Change | Evidence | Result |
| --- | --- | --- |
| Before | | `ReserveExhaustionTest` fails 3 of 40 |
| A failed checkpoint resets its segments. A successful one fills its zone with the blocks of earlier segments, and waits for the index to load | The first checkpoint of an epoch had usually run before the load, and so freed no earlier segment | **13 of 60, worse.** One range's log took the last zone between two attempts of another range's checkpoint |
| The log never takes the last zone | | 0 of 80. Seed 20 with empty objects passes |
| The log returns its dead segments before it takes another zone | It had taken all zones but one, and one offline superblock zone then took that | With an offline zone after the failed appends, 1 of 40 fails |
| Any failed append abandons a checkpoint below 6 free zones, not 3 | One checkpoint was installed in four segments | 0 of 40 |
| The log may take the last zone again, but the target refuses while checkpoints ask for one | One of about 4,000 long seeds lost four zones and kept exactly one. Six failovers worked, but no delete | 0 of 30 in both tests. With one free zone and two ranges, 25 of 30 fail: the first range keeps it |
| An idle range returns a log segment without chunks. The owner resets it directly, because GC's release record would need the zone again | | 0 of 30 with one free zone |
| The log takes the last zones one at a time | A burst of deletes opened three segments at once. The second got the only zone, and could neither commit nor leave the root | Seen in one of about 2,500 seeds; not replayed |
| Recovery copies one whole log segment at a time, once a plain rewrite has run out of zones | In 56541 the records to copy were a few of each segment | That seed passes with this change alone |

`SmallZoneFullClusterTest` with empty objects then passed seeds 11 to 60. Seeds 78425 and 411720 follow other schedules after these changes, so their passing shows nothing. The three scenarios of
`ReserveExhaustionTest` fail 15 of their 33 cases without the changes.

A log segment whose last round failed used to stay in the root until those records had committed elsewhere, for which they
needed a zone. It now leaves with the next checkpoint if it holds no chunk.

## Three stalls in the next 100,000 seeds

Each seed keeps its schedule up to the rewrite that lacked zones, and passes with the change.

| Seed | Cause | Change |
| --- | --- | --- |
| 4078, 27119 | The zones for recovery's rewrite were on stale drives. The controller erases those if ranges wait only for an allocation. But a replica takes its zone at the first write, so the copy failed instead, with another stall reason | A copy that lacks a zone is reported as a failed allocation |
| 69492 | Recovery copied one record into the last zone. Its source stayed for the duplicate of a hedged chunk, and no checkpoint could follow | If the last zone receives the records of a single segment, recovery copies that whole segment and resets it |

A rewrite from several segments can still keep the last zone. Copying them whole could need more zones than it frees on
the full target, and would then stop reads as well as deletes.

## Tried and removed

- **No rate limit in `ReserveThrottle`,** since the log now bounds its own zones. The four burst tests passed 20 seeds each, but
  with empty objects seed 33 then stalled: 909 deletes in half a second left one zone for a merge. It passes with the limit.
- **Replacing a nearly full checkpoint segment when the log returns the last zone,** for seed 49 below. It never ran there.
- **Letting GC release a failed checkpoint's segments outside a shortage.** In `--rebuilds` seed 7635, a rebuild selected that
  checkpoint's partly written manifest, verified its blocks on a replica whose reset was lost, and then replayed the release. The range
  could not read its index. Those segments are kept again until a shortage, and the rebuild rejects such a manifest. That check alone
  makes the seed pass.

## Considered and not built

- **Recovery leaves committed records with lost replicas to repair.** A hedged record has two locations, and a drive that is gone
  may return. Choosing the wrong one would release the only location with three copies.
- **Rolling the index back after a failed checkpoint.** It would keep the inputs of every merge in memory until the next checkpoint.
  The new blocks are in memory anyway, so the existing relocation writes them again.
- **Serving reads before the rewrite.** It would not help deletes, and the rewrite now needs only one zone.
- **Zone reservations at the target.** The zones were not lost to concurrent steps with stale counts, but to finished steps that
  kept them. The target's reserves by kind already order the steps.
- **A higher reserve against GC's survivors.** It would stop GC earlier, and in no trace did survivors alone exhaust a target.

## Still open

[zone-classes.md](zone-classes.md) replaced these rules. Before that:

Offline zones reduce the reserve for good. So do, until deletes free them, index growth and the chunks that were in flight or
rewritten during the shortage. Once they leave one zone, a fault while the log holds it stops deletes. A range whose
checkpoint segment fills up meanwhile cannot return that zone either, and other ranges then wait for its deletes.
`OneFreeZoneSufficesForFailoversAndThenForDeletes` fails that way with seed 49, one of 150.
