# A full cluster refused the lifecycle rule that would free it

**Found by** a review of the code (by a model), and reproduced on real processes.

**Symptom.** The runbook says to shorten the retention of a full cluster, but a bucket's first rule got 507.

**Cause.** Since [settings had used up the reserve](tags-block-deletes.md), every change that enlarges them needs admission.

**Fix.** After a 507, a change of the lifecycle rules still commits if the settings of all buckets with rules then fit in a twelfth of a zone: 85 MiB with zones of 1 GiB.
That is half of what a checkpoint leaves free in its segment. The transaction compares the catalog's revision, so concurrent changes cannot exceed the limit.

| Rejected option | Reason |
| --- | --- |
| An allowance for each bucket | The number of buckets has no limit |
| A counter of the bytes that had no admission | It needs a rule for its reset, and one admitted write does not prove that space has returned |

**Cost.** Such a request reads all buckets from etcd.

**Tests.** `test_first_lifecycle_rule_frees_space`. `FullClusterTest.LifecycleRulesUseOnlyPartOfTheReserve` checks the limit.
