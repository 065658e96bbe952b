# A timeout cancelled a superblock write, and the drive stayed stalled until a restart

**Found by** the simulator: seed 500027871 with `--upgrades`, at commit 084c37b0. 0.3.0 has the same timeouts for its lists of targets and drives.

**Symptom.** A target was paused while it stored the new cluster version, and its clock jumped, so `drive_timeout` expired. It never came up again, and its drive kept two superblock zones. Nothing was lost.

**Cause.** `DriveMounter` wrote superblocks through `run_with_timeout`, which cancels its task. `DriveScheduler` permits that only along with the drive.
It counted the cancelled command as in flight forever, so it reported a stall. A cancelled flush also blocks every later flush.

**Fix.** The mounter stops waiting after the same timeout, and the write continues in a scope of its own.

**Rejected.** Failing the drive at the timeout would also satisfy the scheduler, but a pause of the process would then cost a healthy drive.

**Test.** The seed, which is in `regression_seeds.txt`. It has no scripted scenario.
