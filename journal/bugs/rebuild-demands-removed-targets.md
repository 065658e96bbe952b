# A rebuild demanded targets that were drained and removed

**Found by** an independent tester (a model) of the operator's tools, on real processes. No release had the bug.

**Symptom.** Three targets were drained and removed within 10 s of a change of owner, and then etcd was lost. `zonestore rebuild` refused, because they
"may hold the only copies of acknowledged writes". Only `--ignore-missing-targets` worked. No data was lost.

**Cause.** It is that of the [stale drive that a lease kept](leased-segment-keeps-a-stale-drive.md). A drain ignores dead segments, a read lease kept one in the table,
and a rebuild requires the drives of every listed segment.

**Fix.** The same: a dead segment with a draining or lost replica is released, whatever its leases. The rebuild is unchanged. The tester's script was refused in 6 of 6 runs before, and in none of 6 after.

**Test.** `ReadLeaseDrainTest.RebuildNeedsNoRemovedTargetOfALeasedSegment`.
Its first version lost etcd 4 ms after the last `remove`, and was refused with the fix too: the drives get the new list of targets only at the controller's next tick.
That refusal names only the last target, and offers `--declare-lost`. The test now waits 1 s, as the tester's script does.
