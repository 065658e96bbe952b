# A full cluster answered 503 for minutes, with health `ok`

**Found by** an independent tester (a model) of requests, once, on three drives of 64 zones with tiny trips and keys of 1,000 bytes.

**Symptom.** At 73.5% full, appends got 503 "garbage collection has not yet freed enough zones" for over 8 minutes, and never 507.

**Reproduced** in the simulator: in 4 of about 30 runs with 24 to 40 zones, appends got neither a success nor 507 for 15 s.
One of five reruns on real processes had two such periods, which ended without intervention. The original run's segments were not recorded.

**Cause.** A cluster is full only if GC can free less than 1% of it. A range added up the dead fractions of its segments and rounded down to whole ones.
All four runs had one survivor segment with 2 to 13% live, and one checkpoint segment with 39 to 50%. That counted as one reclaimable segment,
but chunks and index blocks never share an output, so GC could free none. Also, a checkpoint that borrows a zone cancels GC's relocations of index blocks.
The other path to 507, a write that has been retried for 5 s, needs a client that repeats its key. The status reported only refusals with 507.

**Fix.** The garbage of chunks and that of the index are rounded separately, and the index's does not count while checkpoints borrow zones.
Whatever the cause, a gateway thread that refuses writes for lack of zones, and has admitted none for 5 s, makes the status `degraded` with `writes_stalled`.

**Cost.** None was measured. The gateways' reports have one more field.

**Tests.** `DeletedTripsTest.AppendsSucceedOrGet507` and `WriteThrottleTest.LastingRefusalsAreReportedAsAStall`.
