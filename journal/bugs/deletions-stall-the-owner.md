# Deletions of many trips stalled their owner

**Found by** an independent tester (a model) of the S3 clients, as a lead: one DeleteObjects of 4.3 million chunks took 0.28 s.

**Symptom.** On real processes, one DeleteObjects of 120 trips of 32,000 chunks delayed an unrelated request on the owner's thread by 96 ms.
The index alone took 0.94 s of CPU time to drop 1,000 such trips. An owner's window admits up to 1,536 deletions, so eight concurrent DeleteObjects could exceed
the 0.8 s after which a gateway counts as interrupted. No cluster of that size was run.

**Cause.** Dropping a stream subtracts each of its chunks from the usage of its segment, and the log applied all durable records in one event.

**Fix.** The log yields after the commits that have dropped 131,072 chunks, but never inside a group of records. That also covers overwrites, aborts and expirations.
A durable record could already be uncommitted, behind a slower round, so no rule changes. The unrelated request then waited 25 ms on the same busy machine (one run each).
A failover's replay precedes the count of the usage, so it visits no chunks. `find_freeing_lsn()` does, and now yields after each drop; that has no test.

**Rejected without a run.** Subtracting in the background would make dropped chunks look live to GC, which relies on that count when it moves them.
Pacing deletions before the log needs their number of chunks, which an object does not store.

**What remains.** The range's other mutations still wait behind the deletions, about 1 ms per trip. One large object is [dropped in steps](large-object-stalls-the-owner.md).

**Test.** `LargeDeletionTest.LogYieldsBetweenTheDeletionsOfOneRound`. With a yield after every dropped chunk, 960 random simulations passed.
