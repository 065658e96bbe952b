# A foreign or unopened drive excused the only current replica

**Found by** an independent tester (a model) of the core, by reading, and reproduced in the simulator.

**Symptom.** After a power loss, two replicas' drives returned slightly old, and the third target started with another target's disks. A GET returned 1 of 11
acknowledged chunks, also after the right disks were back.

**Cause.** A target with an unusable drive in place of a listed one answered that the listed one had failed, which lets two restarted replicas decide a recovery.
Neither a swapped disk nor a file that cannot be opened, as with wrong permissions, shows that anything is lost.

**Fix.** Both count as detached, like [a disk that is mounted late](late-mount-excuses-a-replica.md). Only a drive that opens and then returns I/O errors counts as failed.

**Cost.** After a total power loss, the ranges whose open log segments were on such a drive wait for it, or for `declare-lost`.

**Tests.** `AwaitedTargetTest.DisksThatWereSwappedWithForeignOnesAreAwaited`, and `FailedDriveTest` for the error code. The unopened drive was not run through a recovery.
