# Removed drives counted as missing in a rebuild

**Found by** an independent tester (a model) of the cluster's identity, before the release. Only the name of its script survived, so the case is a reconstruction.

**How it showed.** One drive of each of three targets was drained and removed, and was gone when etcd was lost. The rebuild refused.

**Cause.** A drive left its target's list only if it was absent at a start, and only etcd knew of a removal. Besides, any failed or empty
drive counted as missing, even one that had left the list long ago.

**Fix.** The controller tells a target of its removed drives while no segment needs a draining one, and the target erases them from its
superblocks. If the removal is undone, it allocates no replica until it has listed the drive again. A superblock also has the number of
attached drives. Unless that has grown, the list alone decides what is missing, and it overrides a snapshot's entries of the same generation.

**Rejected.** The list alone in every case: an old copy of one drive would hide a drive that was added later and is not mounted.

**Cost.** After `undrain --drive` of a removed drive, its target refuses new replicas for about 0.5 s.

**Second fix.** A tester (a model) of the operator's tools saw the refusal when etcd was lost 2 s after a removal. The command returned before the target had heard of it. It now waits until the
target's superblocks omit the drive, and warns if it cannot reach the target, or after 10 s. It does not wait for a drive without an id, which leaves the list after its repair.

**Tests.** `RemovedDriveTest` and `DriveRemovalTest`.
