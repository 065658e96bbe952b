# After a split, GC used up its last zones, and writes got a lasting 507

**Found by** the fault test `test_high_fill.py::test_gateway_faults[memory]`, before its first fault. 0.3.0 has it too.

**Symptom.** Eight targets of 256 zones got 507 at 85% fill, within 2 s of the end of the fill, and never recovered. They had 21 to 27 free zones.
That is three each, the floor of the reclaim class, so GC could not start.

**Cause.** A fast machine fills the cluster before the balancer's first split, so all segments with garbage are shared by the three ranges. Each range then borrows
a zone for its part of a victim, and the victim is free only after the last part. The [zone classes](../zone-classes.md) assume that a step that borrows frees a zone.
The manual named this cost as temporary, but nothing limited it: the primary started further victims whether or not the others had followed.

| Zones of a stuck simulated cluster with two ranges | Segments | Garbage in them |
| --- | --- | --- |
| Shared | 589 | 59.6 |
| Not shared, with chunks | 77 | 4.9 |
| Checkpoints | 4 | 2.3 |
| Free, in zones per target | 3, 3, 3, 5, 3, 3, 3, 4 | |

On a loaded machine the fill was slower, and 26 runs did not stall. With the split delayed until 82% or more of the zones were used, the fewest free zones fell from
47 to 81 in those runs to 28 to 49.

**Wrong guesses.** The rule for 507 was the first suspect. It was right: no write could ever have succeeded. The second was that the other ranges' partly filled outputs
held the zones. They held about 1.5 segments per range, and the partly copied victims held the rest.

**Fix.**

1. The primary has at most one started victim per range that shares them, plus one, plus the spare zones of the outputs' targets ([SharedVictimQuota](../../src/maintenance/shared_victim_quota.h)).
   It returns to those without a delay.
2. An evacuation that frees no zone returns its output if that was the last one of the reclaim class on a target. So a range can always merge its own partly filled outputs.
3. The primary asks all other ranges at once, not in turn, and they put victims from different triples into one output.

| Simulator, three ranges, all segments shared, closed loop for 8 s, one owner paused for 0.9 s | Writes | Fewest free zones |
| --- | --- | --- |
| Before, four seeds | 1,301 to 1,844 | 24 to 31 |
| Three started victims; a range borrows only with less than one segment of its own garbage | 1,004 to 1,178 | 46 to 50 |
| That with step 3 | 1,110 to 1,133 | 50 to 51 |
| That with two segments | 1,212 to 1,320 | 47 to 49 |
| **Steps 1 to 3** | 1,335 to 1,435 | 32 to 46 |

The limit on a range's own garbage was dropped. It refused zones long before they were scarce, rested on a scan that could be a second old, and still let six ranges fall to 30 free zones.
Step 2 uses the targets' own counts instead. **The cost** is about a fifth of the throughput while nearly all garbage is shared and no zone is spare: the old code
took its working space from the reserve.

**Test.** `LateSplitTest`. Before the fix, four of eight runs failed.

With real processes, 56 of 56 runs of the fixed code ended without a 507, four or eight at a time on 16 busy cores. That proves little: the old code also passed all 32 of its runs there, half of them
with a delayed split. The link to the fault test's stalls rests on the equal counts of free zones.
