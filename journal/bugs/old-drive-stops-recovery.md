# A slightly old drive had no zone for recovery's rewrite

**Found by** an independent tester (a model) of full clusters, on real processes. Version 0.2.0 fails too.

**Symptom.** Three targets of 128 zones are 78% full. Clients delete 30 zones of objects and write as many. All nodes lose power, and one drive
returns as it was before the deletes, too recent to be detected as stale. Every request gets 503 until drives are added. Nothing is lost.

**Cause.** The old drive lacks the tail, so recovery rewrites it. Each step takes a zone on that drive and frees none there. Its other zones hold
segments that were released since. Recovery kept all segments of the checkpoint's table and all survivor segments, and orphan collection starts only after it.

**Fix.** Recovery also resets a segment whose release is in the tail, if a later record of the same epoch reports that release as committed.
The owner then held the range after it had found the segment dead, which is its own condition for the reset. So recovery only repeats a reset that every
later recovery and rebuild must already tolerate. An unconfirmed release does not count, nor one that only a later epoch reports, because a rebuild may end the earlier log elsewhere.

**Cost.** One more scan of the tail per step, in a recovery whose rewrite has failed or needs several steps.

**Second fix.** If a checkpoint follows the release, the tail does not name the segment, and survivor segments and repair copies stayed.
The root's reference to a manifest now has the lowest segment id that was still pinned outside the table, or unallocated, when the manifest was started.
Recovery resets an unlisted segment below that bound or of an earlier epoch. That is the rule of orphan collection, as the manifest's owner could have applied it.

| Other option | Why not |
| --- | --- |
| Reset survivor segments that neither the table nor the tail names | One may be the destination of a move that this recovery dropped or never saw, and that a rebuild replays |
| Only those whose header is older than the manifest | The manifest omits a destination whose first copy was in progress |

It costs 9 bytes in each root. A root from a rebuild or an earlier version has no bound until its next checkpoint.
By reading, a release that was not logged, because the log lacked a zone, stays unknown to recovery until the next checkpoint. No run has shown that.

**Tests.** `RollbackSpaceTest`, also with a rebuild after the resets, `CommittedReleasesTest` and `ReleasedSegmentsTest`.
The first version of `...ReleasedBeforeTheCheckpoint` passed without the second fix, with 31 s instead of 5 s between the deletes and the writes.
