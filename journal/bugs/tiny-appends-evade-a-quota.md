# Tiny appends fill a cluster within a quota (open)

**Found by** an independent tester (a model), in the [check of events and quotas](../independent-check-of-events-and-quotas.md).

**Symptom.** Sixteen clients append one byte at a time to keys of 1 KB, under a quota of 1 MB. After 19 s, three targets of 64 MiB are full, and other prefixes get 507. The usage is then 23,515 bytes.

**Cause.** Each append stores its key and a record header in the log, and an entry in the index. That is 2,300 bytes per copy here, of which the quota counts one.

**Not fixed.** It needs a count of chunks in each object's entry, which changes the index's format. [quotas.md](../quotas.md) has the rejected alternatives.

**Tests.** `test_tiny_appends_cannot_grow_without_limit` is the expected failure.
