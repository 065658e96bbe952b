# A second rebuild used the epochs of the first

**Found** as a lead by an independent tester (a model) of the cluster's identity, and shown in the simulator.

**How it showed.** After a rebuild, the owners' first records reached only one target. etcd was lost again, and was rebuilt without that
target. A third rebuild, with it, preferred its abandoned epoch, and lost the appends that followed the second.

**Cause.** A rebuild added a margin to the highest epoch in any zone header. A header is written with the zone's first record, so the
other targets had no trace of the first rebuild's epochs, and the second computed the same number.

**Fix.** A rebuild puts its epoch and root sequence in the cluster's record, and each drive stores them before its target allocates a replica.
A segment is allocated in three failure domains, so a later rebuild sees them, and adds its margins to them too.

**Rejected.** A random margin can be lower than the abandoned one. A margin for each known rebuild id fails once the list of 16 is full.

**Cost.** About 10 bytes in each superblock of a rebuilt cluster.

**Test.** `FourTargetIdentityTest.RebuildExceedsEpochsThatOnlyAnAbsentTargetHasWritten`.
