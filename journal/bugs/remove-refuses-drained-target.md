# `remove` refused a target that the status had shown as drained

**Found by** `test_drained_target_is_removed_without_loss`, which failed in 2 of about 20 runs.

**Cause.** A removal needs a current report of every range, which a split, move or failover interrupts. Which of them did so in those runs is not known.

**Fix.** While no report shows a reason to keep the target, the command repeats the request until its timeout. The condition is unchanged.

**Test.** `MembershipTest.RemovalOfADrainedTargetOutlastsAFailover`.
