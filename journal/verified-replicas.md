# Counting only verified replicas

## Problem

A replica counted as intact until a zone report disproved it. A restarted target omits the drives that it is still inspecting, and
the range took that report as complete. With one rolled-back drive, the health was `ok` for 4.8 s with 6 simulated targets and for 317 s
with 320, while chunks had two copies. Node removal and the erasure of stale drives used the same predicate.

## Options

| Option | Result |
| --- | --- |
| Record the verified drives of each boot | Not built. A GC batch that the old boot acknowledged may commit after the report, and would count as verified |
| Treat an unverified replica as defective | Not built. Each restart would start the repair of everything on the target |
| **Keep each replica's reported record limit, per boot** | A replica counts if the current boot allocated it, or reported at least the committed records. It is replaced only once disproved. No false `ok` in either shape |

A new owner also asks every target that holds one of its replicas, eight at a time, because it does not inherit known defects.

Zone append completes out of order, so a rollback can leave a gap below an intact last record. Only the scrubber noticed that. The scan
of a zone without a footer now records the gap in the footer that it writes.

## What the invariant found

The simulator checks that `ok` implies three copies on the drives, once the map shows each target's current boot.

- In 1 of 400 seeds, the sum of the ranges' reports was not a snapshot. One range moved a shared segment's survivors and deferred their
  third copy. The segment's primary then stopped counting it, before the other range had counted the new segment. A primary now counts a
  dead segment for as long as another range names it as an origin.
- In 2 of 1,000 seeds with a loss of etcd, the status described a new, empty cluster for the 60 ms before the controller read the halt key.
  The checker exempts a halted cluster.

Bit rot is exempt too: only a read or a scrub finds it.

## Three ways in which repair left one copy

| Cause | Fix |
| --- | --- |
| A failed repair slept in its slot for the segment's transfer time, and was first in the queue again. 20 to 140 objects had one copy after 4 minutes | A retry time per segment, which doubles up to 20 s and ends with any topology change |
| Repair needed every record number, but GC drops an origin once its live records have moved | Origins cover every live record, so the copy gets an empty record for any other number that no source supplies. Omitting those numbers would make the copy look short or rolled back |
| Above 90% fill nothing with two copies was repaired | A repair that needs at most a third of the space that is not live runs at any fill, and may take zones that ingest may not |

The first test of the last fix failed for a physical reason: a drive of 48 zones did not fit in the 42 zones that the reserves could spare.

## A fourth stall: a missing record that is not live

Seeds 10019428 and 10019653 at 2792576, two of about 30,000, left a segment at one copy. Two replicas were lost, and no reachable source
had every record below the limit. A target cannot tell whether a missing record is live, so it refused the repair until an operator
would declare the silent target lost. The owner now has GC move such a segment's live records, which needs only what the index lists.
Both seeds pass at that commit with this change. Sending the live set with the repair was not built: a shared segment's is spread over ranges.

The first test of it passed without the fix. Its fixture drains the surviving target, and since repair runs several copies at once, the drain
had replaced the corrupt replica before the other two were lost. `OneUnrepairableSegmentDoesNotDelayTheOthers` had become vacuous in the
same way. The fixture now corrupts a segment that the drain has not moved, and that test requires a failed repair.
