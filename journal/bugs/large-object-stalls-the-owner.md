# The deletion of one very large object stalled its owner's thread

**Found by** reading the code, during the fix for [deletions of many trips](deletions-stall-the-owner.md).

**Cause.** `ObjectIndex::drop_stream()` subtracted every chunk of an object from the usage of its segment in one event. A DELETE, an overwrite, an expiration and an aborted upload all call it.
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

**Fix.** A drop subtracts 131,072 chunks at once, so nothing changes for an object of up to 12 GiB in large writes. The rest is a pending drop, which background steps subtract.
The tombstone is written at once, so lookups are unaffected. A merge may discard the entries under it, so the pending drop keeps the immutable runs of that moment, and a copy
of the stream's entries in the memtables.

Until it ends, the usage is an upper bound. That only delays the release of a zone, including those of the kept runs' blocks. GC may copy such a chunk needlessly, but
`plan_chunk_moves()` logs no move for it, as for a chunk that is deleted during its copy. Hiding those chunks from GC's list of survivors was rejected:
the list would be shorter than the usage, which GC takes for damaged summaries. A rebuild needs the exact count, so `load_all_blocks()` waits for pending drops.

| Option | Why not |
| --- | --- |
| Subtract in steps before the commit | The range's mutations would still wait 20 s, and a checkpoint or GC in between would take live chunks for dead |
| Discard the count, and scan the index again | Running GC and repair tasks require that an exact count stays exact |
| Limit the size of an object | It would refuse uploads and appends that earlier versions accepted |

**Tests.** `ObjectIndexTest.DropOfALargeObjectContinuesInSteps`, `ChunkMovesTest`, and half of the seeds of `RandomizedIndexTest`. The simulator's objects are too small for a pending drop.
With `chunks_per_drop = 0`, 800 of its seeds passed. With also 10 ms between the steps, 250 passed, including rebuilds and full clusters, and GC met 41,000 chunks of pending drops.
No cluster with an object of terabytes was run.
