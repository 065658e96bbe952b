# Added drives were withheld after earlier losses

**Found by** an independent tester (a model) of the rebuild, as a lead.

**How it showed.** Targets in three failure domains had each lost a drive, and repair had ended. Adding a drive to each at once gave `drive_withheld`.

**Cause.** etcd keeps listing an absent drive, so every later empty drive counted as its replacement.

**Fix.** A drive does not count once a superblock that is at least as new omits it, which happens only after repair. It has no cost.

**Test.** `AddedDrivesAreNotWithheldAfterRepairedLosses`.
