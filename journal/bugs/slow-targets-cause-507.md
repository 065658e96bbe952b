# Two slow targets caused 507 at 85% full

**Found by** an independent tester (a model), on 0.3.0.

**Symptom.** Two of 16 targets ran for 5 ms of every 95 ms, under `bench fleet` at 200 appends/s. After 11 to 22 s, writes got 507. The slow targets had half of their
zones free, and each other target about 2%. Two paused targets caused no retry.

**Cause.** The two targets were suspected often enough to get few new segments, but GC still freed their zones. Their data thus moved to the other 14. A segment needs
three failure domains, so there was no headroom, and the full targets had no garbage. The rule for 507 considered only those two figures.
Moves of replicas can use such space, but began only after the first 507.

**Fix.** The free zones above the targets' collect watermarks count like garbage, except the capacity that no segment can use because its failure domain is too large.
Moves begin as soon as writes wait for zones. The rule does not ask why the space is uneven, so it also covers one or two added targets.

| The tester's script, one run each, on a busy host | 507s | 503s | Longest wait |
| --- | --- | --- | --- |
| Before | 10,131 | 19 | 5.3 s |
| After | 0 | 0 | 1.2 s |

The two parts were not measured apart.

**A second cause.** A write that had been retried for 5 s got 507 if garbage was below 3%, at any fill. GC can reach that while it works off a backlog:
a simulated outage gave 331 such answers at a live fraction of 0.817. The rule now also needs a fill above 90% (`LongBacklogBelowTheFillCeilingIsOverload`).
Two reports from real clusters, of 507 at 84% after faults and with eight gateways, fit this cause, but were not reproduced.

**Not built.** Treating a briefly suspected target as slow would have added one more threshold, and a target just below it would have had the same effect.

**Test.** `WriteThrottleTest.FreeZonesOnTwoTargetsAreNoSpaceOnlyIfNoMoveCanUseThem`. A simulated cluster with the same pauses got 1,958 503s and no 507 in 40 s before the fix, so it was not kept.
