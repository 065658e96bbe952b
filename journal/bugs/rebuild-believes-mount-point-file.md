# A rebuild took a file beneath a mount point for the real drive

**Found by** an independent tester (a model) of the cluster's identity. Only the name of its script survived, so the case is a reconstruction.

**How it showed.** A target once started without its disk, created a drive file in the mount point, and received repairs. Then the disk
was mounted again. Much later etcd was lost, and three targets started without their disks. The rebuild succeeded from the old file.

**Cause.** The file is a valid drive that lists no other, so only two failure domains looked incomplete, which a rebuild accepted.

**Fix and cost.** Those of [rebuild-believes-two-rollbacks.md](rebuild-believes-two-rollbacks.md): the two empty drives now cause a refusal.

**Test.** `ThreeTargetIdentityTest.RebuildRefusesALeftoverFileInAMountPoint`.
