# Clocks that jumped together expired objects, and closed live trips

**Found by** an independent tester (a model), as the [limit of the reference time](two-fast-clocks-expire-objects.md). The closings were found by reading.

**Symptom.** If the owner and half of the failure domains jumped ahead, all objects with a lifecycle rule expired. After those clocks had returned, the writable time lay in the future, so every open trip was closed.

**Fix.** Each gateway thread expires objects by a time that follows its monotonic clock through such a jump, if that exceeds the 15 minutes of skew that signatures allow. A restart accepts the new time.
Stopping the expirations until a command confirms the time was rejected, because a cluster that relies on them would fill. And no trip is closed that was appended to within the duration by the current clocks.

**Wrong guess.** The first version ignored every jump, and closed the gap at 1% of real time. But a gateway cannot tell a jump from its own suspension, so one of 30 s delayed its expirations for 50 minutes, which `DateCorrectionTest` showed.

**Cost.** After a real jump of that size, such as a long suspension of the gateway's host, objects expire late by the gap until the gateway restarts. It logs that.

## What remains

A smaller jump still expires objects that much early. A gateway that starts while the clocks are wrong has no earlier time to compare with. A stored time cannot tell a jump from an outage, so only an operator could.
Likewise, objects that were dated by clocks that were behind expire early if their range moves to a gateway that did not see the jump, and so can an [unacknowledged write](../time-in-replies.md).

**Tests.** `MajorityClockSkewTest`, of which `RestartAfterAJumpExpiresObjectsEarly` is expected to fail, and `ClocksThatWereAheadCloseNoActiveTrip`.
