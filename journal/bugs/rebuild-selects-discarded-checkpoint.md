# A rebuild could select a discarded checkpoint that had one copy

**Found by** a review of the fault tests (by a model), by reading. A scenario reproduced it.

**How it showed.** An owner discards a checkpoint that it could not install. If one of the three resets was lost, a rebuild selected the
remaining copy, and the loss of that one target then left the range without its index.

**Cause.** The rebuild took the last manifest whose blocks were all readable, however few copies they had.

**Fix.** It first rejects a manifest if it, or an index block that it uses, lacks a replica on a drive that was read. The previous manifest
and its log must then reach the same LSN, which they always do for a checkpoint that was never installed. If they do not, the replica was
lost to damage, and the rebuild starts again and accepts such manifests. Rejecting them outright would refuse a rebuild for one damaged zone header.

**Cost and limit.** After such damage, all ranges are replayed twice, and none avoids a discarded checkpoint. A manifest in a segment that no
table lists is rejected only if it has a single copy.

**Tests.** `RebuildAvoidsADiscardedCheckpointWithOneCopy` and `RebuildUsesAnInstalledCheckpointWithOneCopy` in `zone_shortage_test.cc`.
