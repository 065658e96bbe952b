# A drain onto smaller zones filled the remaining old targets

**Found by** an independent tester (a model) of the operating procedures.

**Symptom.** Three targets with zones of 1 MiB and two empty ones with 512 KiB. While one of the first drained, writes got 507 at a reported fill of 0.47 to 0.68.

**Cause.** A segment that does not fit is rewritten into two. Those stayed on the segment's other targets until these had no spare zone, which is below the data floor.
Every write needs one of them, and the new targets were half empty.

**Fix.** A rewrite replaces each of those targets by one with more than twice its spare zones, if there is one. In one run each of the tester's script, 1,053 refusals and an unfinished
drain after 40 s became none, and a drain of under 10 s.

**Cost.** More of a rewrite's copies cross the network.

## The fill rose during the drain

In 0.3.0 the reported fill counted an old segment as one small zone, so it rose from 0.36 to 0.80 during that drain. The check of `drain` used the same figure, and accepted a drain whose
rewritten segments did not fit.

**Cause.** A zone that is larger than the cluster's size counts as one of that size, and so do its contents. That is right until the segment is rewritten into small ones.

**Fix (0.4.0).** A range counts a segment with a draining replica at its full size, times the share of small zones among the targets that could take the replica.
In the simulator's drain, the fill now stays at 0.59 from the first report to the end. Ranges also report the bytes that their figure omits. Before a drain, the controller adds
the drained target's share of those to the required bytes.

| Rejected option | Reason |
| --- | --- |
| Count every draining segment in full | If a large target can take the copies, the overestimate could stop a drain that fits at the fill ceiling |
| Do the same for lost replicas | An overestimate would then delay a repair. The missing replica already counts in full, so the fill can still rise during such a repair |

**Cost.** The controller's estimate assumes that all of the target's segments are rewritten, also if only one of its drives is drained. With mixed zone sizes, it may therefore refuse a drain that would just fit.

**Tests.** `FiveTargetZoneGeometryTest`, and `HalfSizeZoneGeometryTest.DrainIsRefusedIfTheRewrittenSegmentsDoNotFit`.
