# Shared segments were never drained onto larger blocks

**Found by** a review of the code (by a model), after [the same bug with smaller zones](shared-segments-onto-smaller-zones.md), and then shown by a scenario.

**Symptom.** After a split, three targets with blocks of 512 bytes were drained onto three with 4,096. For 3 of 49 object sizes, the drain did not end, and GC copied the same records repeatedly.

**Cause.** A range other than the primary owned all records of a full segment. It borrowed one output, which the larger blocks made too small, and reset it.
It chose a rewrite only for smaller zones, because gateways do not know a target's block size.

**Fix.** GC remembers each victim that did not fit in a borrowed output, and rewrites it at the next request. All 49 sizes then drained.

**Rejected.** Always rewriting when a replica needs replacement would also change GC in clusters with equal drives, at high fill.

**Wrong attempts.** The first 22 variants of the scenario passed without the fix. A segment must be full to within a few KiB.

**Cost.** One discarded copy per such segment.

**Test.** `SharedSegmentBlockSizeTest`.
