# The deletion of one very large object stalls its owner's thread (open)

**Found by** reading the code, during the fix for [deletions of many trips](deletions-stall-the-owner.md).

**Cause.** `ObjectIndex::drop_stream()` subtracts every chunk of an object from the usage of its segment in one event. A DELETE, an overwrite, an expiration and an aborted upload all call it.
A chunk is one append, or up to 96 KiB of a larger write.

**Measured** in the index alone, on a shared machine, with one run each. No cluster with such an object was run.

| Parts of 5 GiB | Chunks | CPU time of the drop |
| --- | --- | --- |
| 300 | 16 million | 0.6 s |
| 1,000 | 55 million | 1.9 s |
| 10,000, the limit | 546 million | 20 s |

**Effect, by calculation.** From about 2 TB or 23 million appends, the stall exceeds 0.8 s, and the mutations that the thread holds get 503. From about 3 TB or 34 million,
it exceeds the gateway's failure timeout of 1.2 s, and can cause a failover. From about 27 TB, the requests on that thread's connections wait over 10 s.
The record is durable before the stall, and a successor replays it before it counts the usage, so it does not repeat the work. No data is at risk.

**Fixes that were worked out, and not built.**

| Option | Why not |
| --- | --- |
| Subtract in steps after the commit | GC takes the count as exact, and would move chunks into a dropped stream. The steps also need index entries that a merge discards |
| Subtract in steps before the commit | The range's mutations would still wait 20 s, and a checkpoint or GC in between would take live chunks for dead |
| Discard the count, and scan the index again | Running GC and repair tasks require that an exact count stays exact |
| Limit the size of an object | It would refuse uploads and appends that earlier versions accepted |

The first is the real fix, but changes a rule on which the release of zones depends, for a stall that loses nothing.

**Test.** `ObjectIndexTest.DropOfOneObjectVisitsAllItsChunksWithoutYielding` is an expected failure.
