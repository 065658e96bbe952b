# A rebuild believed copies of drives in three failure domains (partly open)

**Found by** a review of the [cluster's identity](../cluster-identity.md), by reading. The simulator reproduced it.

**Symptom.** A rebuild succeeded, and lost acknowledged writes, if three targets had old copies of all their drives. It also accepted a
rehearsal's drives if they spanned three failure domains and the originals did not.

**Cause.** A drive counted as complete if it had an id that the segment tables name, which its copy has too. A rebuild id counted as real
if three failure domains had it, but a rehearsal gives it to a copy of every drive.

**Fix.** A drive that lacks records which a checkpoint lists makes its failure domain incomplete. Three such domains, including those with missing drives,
cause a refusal that `--ignore-missing-targets` overrides. The segment tables already reveal leftover files, which have other ids.

The first version also checked dead segments. An independent tester (a model) showed that it then refused current drives after GC had run without one
target, because GC resets two replicas of a victim that stays listed. `RebuildTest.TakesNoDriveThatGcHasResetForAnOldCopy` covers that.

One drive that lacks the id of a rebuild is now enough to refuse the records written after that rebuild.

Drives in three failure domains with an older [list of targets](../target-list.md) than another drive are refused too. That reveals copies from before
any addition or removal of a target, although no checkpoint names them.

**Rejected.** Refusing only if the originals have higher epochs than the rehearsal saw. A cluster can write for weeks in one epoch, and a target that missed a
real rebuild can have higher ones too.

**Cost.** If a target misses a real rebuild and first returns for the next one, that needs `--accept-old-drives`. So do targets in three domains that
have missed the last change of the list, because they were down or etcd was lost at that moment. Unrepaired lost zones in three domains look like old copies.

**Open.** Suppose that no attached drive was written after the copies were made, except by a rehearsal. The drives are then byte for byte those of a
cluster that lost etcd at that time, or that really had that rebuild. A rebuild must succeed for such a cluster, and has no other input, so no check can exist.
Between these cases, newer drives may hold no checkpoint that lists the copies' replicas. A zone header does not name the other replicas, so
that is refused only if a log has a gap, or the list of targets has changed.

**Tests.** `ExpansionTest.RebuildRefusesCopiesFromBeforeIt` and `CopiedDrivesTest`. Those named `RebuildAccepts...` are the expected failures.
