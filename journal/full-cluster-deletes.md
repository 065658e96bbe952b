# Deletes on a full cluster

Deletes bypass write admission, on the assumption that their records are small beside the reserve. A reading of the code
found one unbounded case, and its reproduction in the simulator led to a second. Both are in `full_cluster_test.cc`.
All runs have 6 targets, which are filled until the first 507.

## DeleteBucket

It dropped all of a range's uploads in one group of records, which commit together. With about 18,000 uploads of 4,000
bytes under 1,000-byte keys, the group exceeded the free zones. Nothing was freed because nothing committed, and every
later bucket operation waited for that log. A request now drops 64 uploads. The lifecycle pass already aborted those
that an interrupted DeleteBucket leaves; it freed the cluster in 5 to 12 s.

## A burst of deletes

128 clients delete every object in key order, which is unrelated to write order.

| Zones per target | Value, key bytes | Before | After |
| --- | --- | --- | --- |
| 32 of 4 MiB | 8,000, 1,000 | 0.3 s | Not run |
| 256 of 256 KiB | 2,000, 100 | 1.9 s | Not run |
| 64 of 1 MiB | 4,000, 1,000 | Stalled with 57% left | 0.5 s |
| 256 of 256 KiB | 4,000, 300 | Stalled with 78% left | 12 s |
| 256 of 256 KiB | 4,000, 1,000 | Stalled with 97% left | No reserve is left when the deletes start |

With 1 MiB zones, the log took the survivor reserve in 120 ms, before GC had freed much. Only a checkpoint could free
those log segments, and its run, for a tail of thousands of long keys, no longer fitted. No target had a zone for it 60 s later.

Three changes were made together, and not measured separately: `ReserveThrottle` paces deletes during a zone shortage,
the tail is also bounded in bytes while space is scarce, and merges wait during a shortage.

## The last row

There the reserve is gone before the first delete. Two guesses did not change that:

- Manifests repeated both boundary keys for every segment. They now store each interval once, which is kept.
- A merge writes 8 MiB, or 32 zones, before it can free an input. Steps of one zone, with a checkpoint after each during
  a shortage, still left 0 to 2 free zones per target on three seeds. Alone, that was not enough.

A trace of every allocation, merge and checkpoint then showed five causes, each hidden by the previous ones.

| Cause | Evidence | Change |
| --- | --- | --- |
| GC took the last zones. It collected log segments for their padding, and each move added a 1,000-byte index entry | One range's index grew from 5.7 to 6.3 MB after writes had stopped | A victim over 85% live must free more than its keys occupy. With an index backlog, any victim must free twice that |
| Moves did not count towards the tail's byte bound | One run of 800 kB, or three zones | They count |
| Only a merge frees replaced entries, but merges waited during a shortage, and a step was 8 MiB | One step took every target from about 25 free zones to 2 or fewer | Steps of two thirds of a zone, each with a checkpoint, once half a zone is garbage. Table boundaries are shortest separators, since there are more of them |
| Relocations starved merges. Each eviction wrote a manifest, which made the next segment sparse | 3,500 relocations and no merge in 12 s. A checkpoint after each relocation, part of the first attempt, aggravated it | A merge step follows the pending relocations, and one checkpoint follows both |
| Shared victims bypassed every measurement, and their estimate assumes 128 bytes of metadata | A stricter rule for victims barely changed the trace | With long keys, the primary measures a victim before it asks other ranges to copy |

Deletes also outran merges whenever 6 zones were free: one index grew from 16 to 30 MB in over 20 runs. They now wait while
a checkpoint or merge that is making progress needs the remaining zones.

Refusing every victim whose moves cost more than it frees was rejected without a run. Merges recover that cost, and a
cluster of very small objects at 85% might have no victim left.

`SmallZoneFullClusterTest` has 256 KiB zones and 1,000-byte keys. The changes were measured cumulatively:

| Value bytes | Zones per target | Passing seeds before the last change in the table | After |
| --- | --- | --- | --- |
| 4,000 | 256 | 6 of 11 | 11 of 11 |
| 500 | 96 | 11 of 11 | 11 of 11 |
| 0 | 96 | 10 of 11 | 10 of 11 |

## A cluster that holds only its index

With empty objects, seed 20 stalled during a merge of 8 runs, with 1 or 2 free zones per target. Such a merge keeps a partly
read segment of each run, and the reserve has three segments per range. [zone-exhaustion.md](zone-exhaustion.md) has the
changes after which it passes. The rate limit of `ReserveThrottle` stayed until [zone-classes.md](zone-classes.md).
