# The cleanup of deleted buckets delayed one thread's bucket cache

**Found by** reading the code, and reproduced in the simulator with a backlog of cleanups.

**Symptom.** The thread that owns the first range did not learn of a new bucket within the refresh interval. CORS preflights use only that cache.

**Cause.** One loop refreshed the cache, logged definitions, and told the ranges of deleted buckets to free their tombstones. Each of those requests can wait for 4 s.

**Fix.** The refresh has its own loop.

**Test.** `BucketCacheTest.RefreshDoesNotWaitForUnfinishedDeletions`.
