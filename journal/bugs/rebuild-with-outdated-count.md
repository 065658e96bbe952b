# A rebuild with an outdated `--targets` erased acknowledged writes (partly open)

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A cluster grew from three to six targets, and lost etcd. `rebuild --targets 3` succeeded without the new ones. They joined, the health was `ok`,
and 4 or 5 acknowledged objects were gone, also after a second rebuild.

**Cause.** Only the count and the segment tables revealed a missing target, and no table names a tail segment. Orphan collection then reset the segments that the rebuild had not seen.

**Fix.**

- The rebuild refuses if a tail segment with a record that is reported as committed lacks replicas.
- A rebuild that finds nothing missing stores the targets that it read. Any other target refuses, as foreign, a drive with a log replica from before that rebuild.
  Until a gateway has served, another rebuild returns every write.

My first attempt checked only the location that recovery selects for each record, and did not refuse in the test. A failed append can leave the selected copy in
a segment with all its replicas, so every segment that has a record without a complete location now counts.

**Cost.** A drive with old contents, or a destroyed zone, lacks tail replicas just as an omitted target does, so that rebuild now needs `--declare-lost`.
`RebuildAwaitsTheThirdTargetOfTwoWithOldDrives` and `RebuildSucceedsAfterTheResets` now expect the refusal and then pass the option; their other checks are unchanged.

**Open.** If all records that are reported as committed on the omitted targets are only there, the present drives look like those of a cluster that never grew. The rebuild
succeeds, and once gateways serve, their later epoch supersedes those writes. `--declare-lost` with too low a count also loses them, and the returning drives are not refused.
A list of the cluster's targets in every superblock would reveal them, if a new target got no replica until three failure domains stored it. I did not try that.

**Tests.** `OutdatedTargetCountTest`. Its `AcceptsATailThatIsOnlyOnOmittedTargets` is the expected failure.
