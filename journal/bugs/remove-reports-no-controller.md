# A `remove` that timed out reported no active controller

**Found by** a model, as a lead before the release, and reproduced in a test of the controller.

**Symptom.** With three controllers and no gateway, `remove` of a drained target ended with "no active controller answered", for 10 of 10 timeouts in the test.

**Cause.** The command [repeats a refusal that only awaits reports](remove-refuses-drained-target.md). `ControllerLocator` took each refusal for a failure of that controller, so the last attempt went to a standby.

**Fix.** The locator keeps a controller that gives this refusal. It has no cost.

**Wrong guess.** My first test passed without the fix, because the wrong message quotes the refusal.

**Test.** `MembershipTest.RemovalThatTimesOutReturnsTheRefusal`.
