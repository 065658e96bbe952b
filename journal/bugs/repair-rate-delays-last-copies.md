# `repair_rate` delayed the repair of last copies

**Found by** an independent tester (a model) of zone sizes.

**How it showed.** During a paced repair, a second target failed. No segment with one copy was repaired for 28 s, although those are exempt from the rate.

**Cause.** A paced repair slept after its copy while it held a slot, and soon every slot was sleeping.

**Fix.** A paced repair waits before it takes a slot, and an urgent one does not wait. The tester's 23 segments took 1.1 s. The initial burst of up to 16 zones is gone too.

**Test.** `LowRepairRateTest.LastCopiesDoNotWaitForPacedRepairs`.
