# Concurrent removals of holds used up a full cluster's reserve

**Found by** an independent tester (a model) of full clusters, in a check of [an earlier fix](removed-holds-block-deletes.md). With zones of 512 KiB, 800 connections
removed the holds of objects with 4.5 KB of attributes. The range then committed nothing, not even a DELETE, while they retried.

**Cause.** A mutation checked the index's quota when it arrived, but its bytes counted only once it had an LSN. After a wait it confirmed its sender
in between, so all waiters passed together. The simulator showed a second way: the quota applied only in a shortage, so a burst just before one submitted nine zones of attributes.

| Attempt | Result |
| --- | --- |
| Check again immediately before the submission | The simulator's burst still stalled the log. In the tester's case 6,222 removals succeeded, but they took each new quota, and DELETEs got 503 for 50 s |
| Also let other mutations go before those that copy attributes, and limit the latter to half a zone per checkpoint at any fill (chosen) | Both pass. In two runs on a loaded machine, the longest DELETE took 3.7 s and 7.7 s with retries |

**Fix.** As above. A request that needs no admission now waits only immediately before its submission, and holds its key's lock meanwhile.

**Cost.** Changes of tags and holds, and completions of uploads, wait for a checkpoint whenever half a zone of index entries awaits one, and get 503 after 2 s.
With zones of 1 GiB, the tail's other bounds start a checkpoint long before that. [A later fix](holds-wait-for-etcd.md) limits the wait to clusters with few free zones.

**Test.** `IndexQuotaTest.ConcurrentlyRemovedHoldsDoNotUseUpTheReserve`.
