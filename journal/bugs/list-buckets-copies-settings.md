# ListBuckets parsed and copied the settings of every bucket

**Found by** an independent tester (a model) of clients.

**Symptom.** With 2,000 buckets of 300 lifecycle rules, 32 clients that listed them took a gateway to 4.8 GB, and delayed appends by 5.6 s.

**Cause.** Each request copied all definitions from etcd's cache, parsed them, and copied the result. No budget covered that.

**Fix.** A thread's concurrent requests share a read that began after they arrived. A definition is parsed only if it has changed, and the result holds pointers.
One run each of the tester's script, with 1,000 buckets of 100 rules and 128 clients for 30 s, at a load average of about 50:

| | Listings | Longest append | Peak memory of a gateway |
| --- | --- | --- | --- |
| Before | 795 | 0.46 s | 2.2 GB |
| After | 3,622 | 0.04 s | 0.22 GB |

**Cost.** ListBuckets compares the catalog's version twice, and may wait for the previous read.

**Test.** `BucketCacheTest.ConcurrentListingsShareReadsAndDefinitions`.
