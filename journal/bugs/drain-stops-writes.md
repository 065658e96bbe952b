# The documented drain stopped a cluster of three drives

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A drain of the last drive in one of three failure domains was accepted and made no progress. Every PUT and DELETE got 503 until `undrain`.

**Cause.** A draining drive takes no writes, and only a removal was checked.

**Fix.** The controller refuses a drain after which fewer than three failure domains would have a writable drive. `undrain` is never refused.

An independent tester (a model) of that fix passed its check with two concurrent drains. The controller now executes such commands one at a time.
The next tester passed it again by dropping etcd's reply to the first drain, so each command first reloads the previous one's node. A write that etcd applies after that reload is not seen.
A third passed it with a target that no gateway reached. Only targets that the cluster map shows as up count now.

**Cost.** No target can be drained while writes are stopped for another reason.

**Tests.** `MembershipTest.RefusesADrainThatWouldStopWrites`, `RefusesOneOfTwoConcurrentDrains`, `DrainDoesNotCountOnATargetThatNoGatewayReaches` and `DrainWithAnUnknownOutcomeCountsForTheNextOne`.
