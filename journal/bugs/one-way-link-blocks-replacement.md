# A replacement target never joined while the controller could not connect to an earlier one

**Found by** an independent tester (a model) of the [list of targets](../target-list.md), before the release.

**How it showed.** One of three targets was replaced, and the connections that the active controller opened to a second were dropped. Writes failed for the whole fault, 60 s, although two standbys reached that target.

**Cause.** The target sent heartbeats, so the controller awaited its answer. A failed delivery of the list did not start the connectivity check.

**Fix.** It does while targets are joining. The controller then reports `controller_unreachable`, and resigns if a standby reaches the target.

My first version also probed targets that had answered with an error, as 0.2.0 does. `BoundsControlTrafficAtProductionCounts` measured 665 RPCs per second, above its limit of 650.

**Rejected.** Counting a timeout as an answer. A target that serves would then lack the list, and a rebuild that reads only that target would lose the writes on the new ones.

**What remains.** A replacement still waits while no controller can connect to a running target, unless three failure domains have stored the list. Stopping that target ends the wait.

**Test.** `TargetListTest.ControllerThatCannotDeliverTheListResigns`.
`TargetListKnownIssueTest` is the expected failure.
