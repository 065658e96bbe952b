# A drain of a half-empty cluster made every write fail

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Three targets of two drives were 49% full. After the drain of one drive, writes got 507, and the drain did not finish.

**Cause.** [The check of a drain](drain-stops-writes.md) counted failure domains, and not their space.

**Fix.** It also refuses a drain that reduces the usable capacity so far that the live data would exceed 90% of it.

The next tester passed that check with a stopped target, whose capacity was in neither figure, and during a gateway's restart, when a range reports no data.
Only a running target is now exempt for having no usable capacity. The data is taken from the status's steady estimate, or from the used zones if the term has none.
A third combined the two cases, so the estimate now also remembers the missing copies.

**Cost.** A nearly full cluster needs the replacement before the drain. Data written after the check can still fill the cluster, and `undrain` ends that.

**Tests.** `MembershipTest.RefusesADrainAfterWhichTheDataWouldNotFit`, `DrainCountsTheMissingCopiesOfARangeInTransition` and `DrainCapacityTest`.
