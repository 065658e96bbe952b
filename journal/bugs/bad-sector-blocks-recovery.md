# After a power loss, one unreadable sector kept a range down

**Found by** an independent tester (a model) of the core.

**How it showed.** One sector of an open log zone returned EIO after all nodes had restarted. The range waited without end for that target, which was up and healthy.

**Cause.** The zone's scan ended at the first read error, and recovery took that error for silence. Two restarted replicas do not excuse a silent one.

**Fix.** After an error, a scan reads block by block, and takes a block that fails 5 times for zeroes. It then counts like a corrupt one. Beyond 64 such blocks the scan fails,
because a fault of the whole path must not hide the records for good. Recovery then treats the replica like one on a failed drive.

**Rejected.** Only answering that the drive has failed: an interrupted write can leave a bad sector on two replicas, and recovery excuses only one failed drive.

**Tests.** `UnreadableBlockTest`.
