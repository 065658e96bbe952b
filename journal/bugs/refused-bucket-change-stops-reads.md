# A bucket change that got 503 stopped reads with two failure domains

**Found by** an independent tester (a model) of recovery, on real processes.

**Symptom.** With one of three targets down, one DeleteBucketLifecycle got 503. Then HeadBucket and ListBuckets did too, and a restarted gateway
refused every request until the target returned. Nothing was lost.

**Cause.** The change advanced the catalog's version in etcd. Every reader of the catalog, including the loading of access keys, first had to log
that version, which needs three domains. After a failover, an [undecided](failover-needs-three-domains.md) record of the version could not even be read.

**Fix.** A change of settings or a DeleteBucket is refused before it has any effect unless three domains respond. That cannot exclude a fault
during the change, so each reader now waits only for what it shows:

| Reader | Besides an etcd that is not older than the drives, it needs |
| --- | --- |
| Access keys and revocations | Nothing |
| An answer that shows a bucket to exist | Any committed definition of it |
| A bucket's settings, and HeadBucket, which shows its region | That definition, which is now always logged after the catalog's version |
| NoSuchBucket and ListBuckets | A committed version that includes the last removal of a bucket |
| Changes, expirations and the periodic refresh | The current version, as before |

A read-only range returns an undecided definition to these readers, marked as such. Its version is an upper bound of the committed one, so an etcd
that lacks a recorded revocation still halts the cluster. Each definition also names a version that had committed before it, which is the lower bound.

**Rejected on paper.** Showing a removal once its definition is forgotten: a snapshot from before it would pass the comparison, and bring the bucket back.

**Cost.** One optional field in a logged definition. A gateway that suspects the targets of the third domain refuses changes that another would accept.

**What remains.** If the fault interrupts a change, that bucket's settings and HeadBucket get 503 until the third domain returns. If it interrupts
a creation or a removal, so does ListBuckets. A rebuild could undo either answer.

**Tests.** `TwoDomainCatalogTest` and `test_unlogged_key_change_does_not_stop_restarted_gateways`. All five fail without the fix.
`CatalogKnownIssueTest` has the expected failures.
