# A replacement target never joined while the controller could not connect to an earlier one

**Found by** an independent tester (a model) of the [list of targets](../target-list.md), before the release.

**How it showed.** One of three targets was replaced, and the connections that the active controller opened to a second were dropped. Writes failed for the whole fault, 60 s, although two standbys reached that target.

**Cause.** The target sent heartbeats, so the controller awaited its answer. A failed delivery of the list did not start the connectivity check.

**Fix.** It does while targets are joining. The controller then reports `controller_unreachable`, and resigns if a standby reaches the target.

My first version also probed targets that had answered with an error, as 0.2.0 does. `BoundsControlTrafficAtProductionCounts` measured 665 RPCs per second, above its limit of 650.

**Rejected.** Counting a timeout as an answer. A target that serves would then lack the list, and a rebuild that reads only that target would lose the writes on the new ones.

**Second fix.** The replacement still waited while no controller could connect to that target. A target that has not answered now gets the list in the replies to its heartbeats,
passes it to its own handler of `kStoreTargetList`, and reports the result in its next heartbeat. The conditions for joining are unchanged.
A result counts only for the same `map_id`, version and boot, because a restore of etcd can repeat a term and a version.

Relaying the call through a gateway was rejected: it fails if the target accepts no connection at all.

With real processes, one run each, no write succeeded in 30 s before this fix, and one did after 1.7 s with it.

**Cost.** Two fields in heartbeats, which are set only after a failed call while a target is joining. A target of 0.2.0 ignores them.

**Tests.** `ControllerThatCannotDeliverTheListResigns` and `ReplacementJoinsWhileNoOtherNodeConnectsToARunningTarget` in `TargetListTest`.
