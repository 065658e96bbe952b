# A drain onto smaller zones filled the remaining old targets

**Found by** an independent tester (a model) of the operating procedures.

**Symptom.** Three targets with zones of 1 MiB and two empty ones with 512 KiB. While one of the first drained, writes got 507 at a reported fill of 0.47 to 0.68.

**Cause.** A segment that does not fit is rewritten into two. Those stayed on the segment's other targets until these had no spare zone, which is below the data floor.
Every write needs one of them, and the new targets were half empty.

**Fix.** A rewrite replaces each of those targets by one with more than twice its spare zones, if there is one. In one run each of the tester's script, 1,053 refusals and an unfinished
drain after 40 s became none, and a drain of under 10 s.

**Cost.** More of a rewrite's copies cross the network.

**Not changed.** The reported fill counts an old segment as one small zone, so it rose from 0.36 to 0.80 during that drain.

**Tests.** `FiveTargetZoneGeometryTest`, in which `FillIsKnownToRiseDuringTheDrain` is the expected failure.
