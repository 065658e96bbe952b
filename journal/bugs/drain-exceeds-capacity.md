# A drain of a half-empty cluster made every write fail

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Three targets of two drives were 49% full. After the drain of one drive, writes got 507, and the drain did not finish.

**Cause.** [The check of a drain](drain-stops-writes.md) counted failure domains, and not their space.

**Fix.** It also refuses a drain that reduces the usable capacity so far that the live data would exceed 90% of it.

**Cost.** A nearly full cluster needs the replacement before the drain. Data written after the check can still fill the cluster, and `undrain` ends that.

**Test.** `MembershipTest.RefusesADrainAfterWhichTheDataWouldNotFit`.
