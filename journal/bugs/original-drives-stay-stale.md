# After one start on old copies, the original drives were stale for ever

**Found by** an independent tester (a model) of the upgrade and repair procedures.

**How it showed.** Three targets started once on old files under their mount points. With the intact disks mounted again, every GET got 503.

**Cause.** etcd marked the drive *id* as stale, which a copy shares with its original, and replaced the listed generation by the copy's.

**Fix.** etcd keeps the generation and write count that the contents must reach, and any contents that reach them serve. For an entry of
0.2.0, which has the copy's generation, any higher generation serves. I first meant to also require a write count above the copy's. That is
wrong after an undetected rollback, where the abandoned contents can have the higher count.

**Test.** `ThreeTargetIdentityTest.OriginalDrivesServeAfterAStartWithOldCopies`.
