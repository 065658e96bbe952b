# A rehearsal's copy was admitted after a rebuild

**Found by** an independent tester (a model) of the rebuild.

**How it showed.** A target missed a rebuild, and returned with a drive copy from a rehearsal. Two of ten later rebuilds lost all 20 newer objects, and eight failed.

**Cause.** etcd did not list the drive, so it was admitted and got the real rebuild's id. A rebuild compares only the last ids.

**Fix.** A rebuild records in etcd the ids that it found on the drives. A drive whose last id is none of those is foreign.

**Rejected.** Comparing all ids at the next rebuild: by then the copy also holds real data.

**Cost.** A drive of the cluster is also foreign if no drive of the last rebuild had seen the one before it.

**Test.** `RehearsalCopyThatReturnsAfterARebuildIsForeign`.
