# The remedy of `writes_discarded` was refused

**Found by** reading the code, and reproduced in the simulator.

**Symptom.** With three targets, the status told the operator to drain one and undrain it. The drain was refused, so the problem could not be cleared.

**Cause.** Only a drain dismisses that problem, and the controller refuses a drain that leaves too few failure domains or too little space.

**Fix.** It accepts the drain of a target for which a range reports discarded writes.

**Cost.** In such a cluster, writes wait from the drain until the undrain. The remedy says so.

**Test.** `DiscardedWritesTest.RemedyWorksWithThreeTargets`.
