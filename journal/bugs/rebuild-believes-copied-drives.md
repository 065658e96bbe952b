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

**What no check can detect.** Suppose that no attached drive was written after the copies were made, except by an undeclared rehearsal. The drives are then byte for byte those of a
cluster that lost etcd at that time, or that really had that rebuild. A rebuild must succeed for such a cluster, and has no other input, so no check can exist.
Between these cases, newer drives may hold no checkpoint that lists the copies' replicas. A zone header does not name the other replicas, so
that is refused only if a log has a gap, or the list of targets has changed.

**Tests.** `ExpansionTest.RebuildRefusesCopiesFromBeforeIt` and `CopiedDrivesTest`. `RebuildAcceptsOldCopiesOfAllDrives` shows the limit.

## Declared rehearsals

Since 0.4.0 a target with the [setting `rehearsal`](forced-etcd-copy-reaches-live-nodes.md) stores its name in each superblock, in the write that stores the rebuild's id, and so before any record.
A target without it treats such a drive as foreign, and a rebuild refuses whatever its options. Such a drive also no longer halts a live cluster, which took it for proof of a restored etcd.

- The drives keep a list of names, and not a flag. If the originals are lost, the operator can keep a rehearsal in service with its setting. It can then be rehearsed under another name, and refuses those copies.
- No option removes the mark. It would be the flag that an operator passes during an outage, and keeping the setting serves the same need.
- The mark needs cluster version 2, because 0.3.0 would ignore it. Refusing the rehearsal of a cluster at version 1, or leaving it unmarked, would fail just when rehearsals are likely: during an upgrade.
  So a rehearsal's rebuild finalizes the copy. All its nodes know the setting, and 0.3.0 then refuses its drives too.
- A live target that gets the setting by mistake cannot register, so it marks nothing.

A rehearsal that is abandoned before its rebuild ends leaves plain old copies.

**Tests.** `DeclaredRehearsalTest` at both cluster versions, which replaces the expected failure `RebuildAcceptsARehearsalWithoutAnyOriginal`; `RehearsedDriveDoesNotHaltTheLiveCluster`,
`RehearsalThatStaysInServiceRefusesOnlyItsOwnRehearsals` and `test_rebuild_refuses_the_drives_of_a_declared_rehearsal`.
