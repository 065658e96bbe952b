# Deletes waited for a merge that had no zone

**Found by** opening a cluster whose reserve version 0.2.0 had [filled with tags](tags-block-deletes.md). An independent tester (a model) of the operator's tools
had seen the same state. With two free zones per target, one DELETE succeeded, and all later ones got 503.

**Cause.** A merge keeps partly read segments of its inputs, and takes no zone below the log floor. It stopped there, mutations waited for it, and nothing else frees a zone.

**Fix.** Without another zone, a merge continues in the rest of its open segment. Once it has made no step for a second, mutations no longer wait for it.
The time decides only whether they wait.

`IndexQuotaTest.CompletedUploadsDoNotUseUpTheReserve` compared the versions:

| Version | Failed seeds |
| --- | --- |
| No wait while the targets lack a zone for the merge, except for requests that copy attributes | 1 of 8 |
| The same, and the merge uses its open segment | 0 of 32 |
| The same without the exception | 6 of 18. The targets also lack a zone for moments during a healthy merge, and deletes with long keys would pass then as well |
| No exception, but only after a second without a step (chosen) | 0 of 30 |

**What remains.** While the merge is blocked, requests that free no zone, such as removals of holds, can take the last two.

**Test.** `test_deletes_resume[tags]` in `test_upgraded_full_cluster.py`.
