# A slightly old drive had no zone for recovery's rewrite (partly open)

**Found by** an independent tester (a model) of full clusters, on real processes. Version 0.2.0 fails too.

**Symptom.** Three targets of 128 zones are 78% full. Clients delete 30 zones of objects and write as many. All nodes lose power, and one drive
returns as it was before the deletes, too recent to be detected as stale. Every request gets 503 until drives are added. Nothing is lost.

**Cause.** The old drive lacks the tail, so recovery rewrites it. Each step takes a zone on that drive and frees none there. Its other zones hold
segments that were released since. Recovery kept all segments of the checkpoint's table and all survivor segments, and orphan collection starts only after it.

**Fix.** Recovery also resets a segment whose release is in the tail, if a later record of the same epoch reports that release as committed.
The owner then held the range after it had found the segment dead, which is its own condition for the reset. So recovery only repeats a reset that every
later recovery and rebuild must already tolerate. An unconfirmed release does not count, nor one that only a later epoch reports, because a rebuild may end the earlier log elsewhere.

**Cost.** One more scan of the tail per step, in a recovery whose rewrite has failed or needs several steps.

**Not fixed.** If a checkpoint follows the release, the tail does not name the segment. Recovery resets such a log segment, but keeps a survivor segment or a repair copy,
and enough of those still stop it. By reading, so can releases that were not logged because the log lacked a zone. Neither option below was built.

| Option | Why not |
| --- | --- |
| Reset survivor segments that neither the table nor the tail names | One may be the destination of a move that this recovery dropped or never saw, and that a rebuild replays |
| Only those whose header is older than the manifest | That needs a proof that the manifest lists every segment to which a later move can refer, also one whose first copy was in progress |

**Tests.** `RollbackSpaceTest`, also with a rebuild after the resets, and `CommittedReleasesTest`. `RollbackSpaceKnownIssueTest` is the expected failure.
Its first version passed, with 31 s instead of 5 s between the deletes and the writes.
