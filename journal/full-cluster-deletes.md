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

## Open: the last row

There the reserve is gone before the first delete. Two guesses did not change that:

- Manifests repeated both boundary keys for every segment. They now store each interval once, which is kept.
- A merge writes 8 MiB, or 32 zones, before it can free an input. Steps of one zone, with a checkpoint after each during
  a shortage, still left 0 to 2 free zones per target on three seeds. That is not kept.

The remaining suspect is GC itself: near the reserve it accepts victims that are 97% live, although the move records and
index entries of such chunks may take more space than the victim frees.
