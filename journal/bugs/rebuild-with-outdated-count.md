# A rebuild with an outdated `--targets` erased acknowledged writes (a limit)

**Found by** an independent tester (a model) of the operator's tools. Scenarios that were written for the second fix found the variants.

**How it showed.** A cluster grew from three to six targets, and lost etcd. `rebuild --targets 3` succeeded without the new ones. They joined, the health was `ok`,
and 4 or 5 acknowledged objects were gone, also after a second rebuild.

**Cause.** Only the count and the segment tables revealed a missing target, and no table names a tail segment. Orphan collection then reset the segments that the rebuild had not seen.

**First fix.** The rebuild refuses if a tail segment with a record that is reported as committed lacks replicas. It stores the targets that it knew, and
any other target refuses, as foreign, a drive with a log replica from before that rebuild. Until a gateway has served, another rebuild returns every write.

My first attempt checked only the location that recovery selects for each record, and did not refuse in the test. A failed append can leave the selected copy in
a segment with all its replicas, so every segment that has a record without a complete location now counts.

These cases remained:

- The last writes were only on the omitted targets.
- After `--declare-lost`, no returning drive was refused.
- A target that mounted after the rebuild had read the zones, but before the halt ended, was not refused either. Its zones were reset.
- A removed target that still ran counted instead of a missing one.
- A restored snapshot from before the expansion halted nothing while the new targets were stopped.

**Second fix.** Every superblock has a [list of the cluster's targets](../target-list.md), and a new target gets no replica until earlier ones have stored it.
The rebuild awaits and names each listed target, whatever the count. A drive with a newer list than etcd halts the cluster. Every rebuild stores the targets
that it read or gave up by name, and a drive that was mounted during the halt is checked again at its end.

**Cost.** A drive with old contents, or a destroyed zone, lacks tail replicas just as an omitted target does, so that rebuild needs `--declare-lost`.
`RebuildAwaitsTheThirdTargetOfTwoWithOldDrives` and `RebuildSucceedsAfterTheResets` expect the refusal and then pass the option; their other checks are unchanged.
A lost target counts as missing until it is removed, which a lower count can no longer override.

**Open.** Every target that the rebuild reads has been down since before the expansion, `--declare-lost` gives up all the others, in at most two failure domains, and
the count omits the new ones. The present drives are then byte for byte those of a cluster that never grew, so no check can exist. Only an expansion that waits
for the targets that are down could prevent it, and a cluster of three could then never replace one. The returning drives are refused, but once gateways serve,
their later epoch supersedes those writes. Drives that 0.3.0 has never written, or that had no zone for their superblock, also reveal nothing.

**Tests.** `ExpansionTest`, `OutdatedTargetCountTest` and `test_added_targets_are_named_although_the_count_omits_them`.
`DeclaredLossAcceptsAnExpansionThatNoPresentDriveSaw` is the expected failure.
