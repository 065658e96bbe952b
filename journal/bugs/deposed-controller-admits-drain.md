# A replaced controller stored a drain that its successor did not see

**Found by** an independent tester (a model) of the controller's fixes.

**Symptom.** Around a loss of etcd for 2.5 s, two controllers each accepted a drain of one of four targets. Writes stopped 30 s later.

**Cause.** [Only the transactions on roots](deposed-controller-assigns-ranges.md) compared the term.

**Fix.** So does every write of a node's record. A failed comparison of the term is not reported as a conflict, because a registration repeats those without limit.

**Test.** `MembershipTest.ReplacedControllerStoresNoDrain`.
