# A rebuild did not notice unmounted drives in three failure domains

**Found by** an independent tester (a model) of the restore procedures.

**How it showed.** Each of three targets had an added drive, which was not mounted after the loss of etcd. The rebuild succeeded
without the 200 objects on those drives, and their zones were erased when they returned.

**Cause.** The rebuild knew only the drives that the selected manifest named, and the newer manifests were on the missing drives.
An empty drive that was formatted in the halt counted as complete.

**Fix.** Each superblock lists its target's drives, and no drive is formatted in a halt. A target is incomplete if it has an empty
drive, or lacks a listed one. A target without data does not count toward `--targets`. See [cluster-identity.md](../cluster-identity.md).

**Cost.** New, empty drives in three failure domains also cause a refusal; they must be added after the rebuild.

**Tests.** `TwoDriveIdentityTest` in `drive_identity_test.cc`.
