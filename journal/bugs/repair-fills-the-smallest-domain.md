# A repair that could not fit filled the smallest failure domain

**Found by** a review of the code (by a model), and then shown by a scenario.

**Symptom.** Three domains had two targets each, and were 49% full. One target was lost. Repair filled the other target of its domain, stopped with 12 segments left,
and after nine more overwrites, writes got 507. With equal domains, [such a repair waits](repair-stops-above-ceiling.md) and leaves the zones to writes.

**Cause.** The 90% ceiling and the test whether a repair fits used the sum of all drives. Two of the five remaining targets' capacity cannot be used, because a domain holds one replica of a segment.
Only the status allowed for that. The sum overestimates the space, so the error started repairs, and postponed none.

**Fix.** The controller reports the capacity that cannot be used, and both tests omit it. That alone would postpone a repair within a large domain while the small ones are full, although it takes no zone that writes could use.
So a postponed repair may still copy to a domain that has such capacity, and holds a replica of all data below the ceiling.

**Cost.** Segments that the partial repair would have reached now stay at two copies until objects are deleted or drives added. The status shows `capacity_missing`.
The other rules for a fill above 90% now also apply to such a cluster: for GC, moves, splits and stale drives.

**Tests.** `UnevenDomainsRepairTest`. `LargerDomainRepairTest` fails without the second part of the fix.
