# A zone that went offline during the mount failed its drive

**Found by** the simulator: seed 151000320 with `--full` at 4a65e11. The final check counted the failed drive's zones as leaked.

**Cause.** The inventory tolerated an offline zone while it read the headers, but not when it then scanned a superblock zone or a zone without a header.
The whole drive stayed failed until the next restart.

**Fix.** The inventory starts again after that error, provided that the number of offline zones has grown. The drive is then classified as if the zone
had gone offline before the start. In that seed it is stale, and is erased and reused.

**Wrong guess.** The failure was first attributed to the simulated operator, which did not replace the drive. The operator and the checker are unchanged.

**Tests.** `DamageTest.ZoneThatGoesOfflineDuringTheMountDoesNotFailTheDrive`. The seed fails at dfeaa7e too, and passes there with this fix alone, with the same fault at the same time.
