# A target that the controllers did not hear kept its replicas for ever

**Found by** an independent tester (a model) of the network.

**How it showed.** A target restarted with an empty disk while it could not reach the controllers. It stayed `up` with its former drive, no segment was under-replicated,
and two later drive losses destroyed an acknowledged object.

**Cause.** A silent target stayed up, without a limit, while a witness had any answer from its address. The new process answered, although it had never registered.

**Fix.** A witness reports the boot id of the answer, and only the registered boot counts as reached. Even that boot is out of service after 10 s without a heartbeat,
because one of its drives may have failed since. See [the rule](../missing-copies.md).

**Tests.** In `MissingCopiesTest`: `EmptyTargetThatCannotRegisterIsRepairedLikeADeadOne`, `UnheardTargetIsRepairedAndServesAgainOnceItIsHeard` and `TargetThatNoControllerHasHeardInItsTermIsRepaired`.
