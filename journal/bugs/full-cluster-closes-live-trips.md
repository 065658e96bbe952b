# A full cluster closed the trips of vehicles that kept retrying

**Found by** an independent tester (a model).

**Symptom.** Vehicles got 507 for appends of 4 MiB, retried every 5 s, and then got 409.

**Cause.** The owner's probe fitted in the rest of an open segment, so each 507 discarded only one sample of 500 ms.

**Fix.** [A refusal restarts its trip's time](../refused-appends.md), and no time counts while the cluster is full or any thread reports refusals for space.

**Test.** `FullClusterThatAdmitsSmallWritesDoesNotCount`.
