# `remove --drive 0` hid every later unreadable drive

**Found** as a lead by an independent tester (a model) of the cluster's identity, and shown in the simulator.

**How it showed.** A drive that fails at start has the id 0. After its removal, any drive of that target that was later unreadable
appeared as `removed`, and the status had no problem.

**Cause.** The id 0 stayed in the target's list of removed drives.

**Fix.** A target's next start erases it. Refusing the id instead would leave no way to acknowledge such a drive.

**Cost.** The command must be repeated after a restart, until the drive is replaced or omitted from `drives`.

**Test.** `RemovedDriveTest.WithoutAnIdHidesNoLaterFailure`.
