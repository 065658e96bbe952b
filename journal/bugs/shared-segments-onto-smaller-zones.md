# Shared segments were never repaired or drained onto smaller zones

**Found by** an independent tester (a model) of space management.

**Symptom.** After a range had split, three targets with half the zone size were added. One old target drained and another was lost. Below 20% fill, 33 segments
stayed at two copies, and GC copied and discarded their records without end. A drain of all three old targets did not end either.

**Cause.** Only a segment's primary range used the [rewrite](zone-geometries-differ.md). The other ranges got a plain evacuation request, and chose the segment's own
targets. GC can defer one replica but not two, so those targets had no spare zones, and GC borrowed one output. A borrowed output is reset unless it empties the victim.

**Fix.** A range that is asked to evacuate a segment rewrites it too, if the segment is larger than the cluster's zone size, a replica needs replacement, and the usual
targets have no spare zones. The first condition is never true if all zones are equal. I rejected committing part of a borrowed output: that takes a reserved zone and frees none.

**Wrong attempts.** Both were in the scenario. The first wiped three targets at once, so one drive was withheld and the test failed with the fix too. In the second,
the range split before the writes, so the test passed without the fix.

**Cost.** Such segments are evacuated one at a time instead of in groups.

The same loop with [larger blocks](shared-segments-onto-larger-blocks.md) was fixed later.

**Tests.** `SharedSegmentZoneGeometryTest`.
