# Tiny appends filled a cluster within a quota

**Found by** an independent tester (a model), in the [check of events and quotas](../independent-check-of-events-and-quotas.md). It was open in 0.4.0.

**Symptom.** Sixteen clients appended one byte at a time to keys of 1 KB, under a quota of 1 MB. After 19 s, three targets of 64 MiB were full, and other prefixes got 507. The usage was then 23,515 bytes.

**Cause.** Each append stores its key and a record header in the log, and an entry in the index. That is 2,300 bytes per copy here, of which the quota counted one.

**Fix.** An object counts its small appends, and the quota charges their overhead as metadata. The count changes the index's format, so it needs cluster version 3. [quotas.md](../quotas.md#small-appends) has the rejected alternatives.

## A self-copy reset the count

**Found by** reading the code for other ways to the same overhead, and reproduced on real processes.

A copy has no count, because the gateway merges small chunks. But it decided that from the mean of the source's first 128 chunks, and otherwise let the targets copy every chunk as it was.
So after 128 appends of 20 KiB, a client could append single bytes up to its quota, copy the object onto itself, and repeat that without end.

**Fix.** The copy decides for each page of 512 chunks. A page that it keeps has a mean of 16 KiB, so the uncounted overhead is at most 15% of its data.

Each of these is one run on real processes with keys of 1 KB, until the first refusal or 14,000 requests:

| Requests | Quota | Result | Live bytes per copy |
| --- | --- | --- | --- |
| Appends of 1 byte to 16 trips | 1 MB | 403 after 907 | 2.2 MB |
| A first append of 1 byte to each of many keys | 1 MB | 403 after 1,901 | 5.6 MB |
| Parts of 1 byte | 1 MB | 403 after 1,906 | 4.6 MB |
| One part of 1 byte, repeated | 1 MB | 403 after 1,906 | 24 KB |
| One append, repeated | 1 MB | All succeed | 5 KB |
| 2,000 appends of 1 byte and a self-copy, repeated; before the fix | 8 MB | All succeed | 34.3 MB |
| The same after the fix | 8 MB | All succeed | 7.2 MB |

A new object or part is charged for its key once, but its chunk stores that key twice more. So the limit for those is about three times the sum of the quota and the free 1 MiB, and not twice.

An independent tester (a model) suspected that a ranged part copy of 2 MiB could keep about 500 tiny chunks, because large chunks outside the range raise the page's mean.
I wrote a fix, but its test passed without it: a page ends with the range, so only the two partial chunks count in excess, which allows 140 chunks instead of 128. I kept only the test.

**Tests.** `test_ranged_part_copy_merges_the_tiny_chunks_of_its_range`, `test_tiny_appends_cannot_grow_without_limit`, `test_small_appends_count_across_restarts_and_while_their_object_is_kept` and `test_self_copy_keeps_no_overhead_that_the_quota_forgets`.
