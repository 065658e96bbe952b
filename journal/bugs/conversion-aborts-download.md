# A conversion, GC or a drain aborted the download of a deleted object

**Found by** an independent tester (a model) of erasure coding. With `coding 4+2` on a cluster that was 6% full, the GET of a trip ended after 3 to 21 of 48 MiB if the trip was deleted meanwhile, in 5 of 5 runs.

**Cause.** The reader of an ended version used the locations that it had saved at its start. A conversion moved the chunks, before or after the delete, and released its victims without looking at read leases. GC and drains did the same.

**Fix.** The owner [retains the chunks](../retained-chunks.md) that a reader needs, and maintenance moves them like live ones. An emptied victim with a lease is also left to the scan, so that saved locations stay valid for a later owner.

**The same mistake nearby.** By reading the code: a GET's later requests to the owner reported the key's generation too, so the response head could name a later state than its body. Only the first request reports it now. No test shows that race.

**Tests.** `RetainedChunksTest`, with each kind of maintenance, both orders, and dropped and kept objects, and `SavedPagesTest`.
