# Tags used up a full cluster's reserve, and no DELETE succeeded again

**Found by** an independent tester (a model) of the ranges. On a full cluster of 3 targets with 160 zones, about 2,200 PutObjectTagging
requests succeeded. Every DELETE then got 503 for good.

**Cause.** Only writes and CreateMultipartUpload passed admission. Every other request was treated like a delete, and could borrow the
reserved zones, although tags add live index bytes that no merge frees. A scenario showed the same for the settings of 300 buckets.

**Fix.** Setting tags or a hold is admitted like a write. Removing them is not, because a DELETE may need that first. Completing an
upload replaces larger entries, and is not either. A bucket's definition must be logged once etcd has it, so a creation, or a change that
makes the settings larger, first asks a range for admission.

**Wrong guess.** The first version always asked the cluster's first range. That range kept its reserved bytes, because the definitions
went to another one, so it admitted all 300 and the deletes stalled as before. The request now goes to the range whose zones the change uses.

**Cost.** On a full cluster these requests get 507, [at first](full-cluster-refuses-lifecycle-rule.md) also a new lifecycle rule. A change of settings reads etcd once more.

**Clusters that 0.2.0 left in this state.** `test_upgraded_full_cluster.py` opens three. With two free zones per target, deletes resume
[after another fix](deletes-wait-for-a-blocked-merge.md), and so they do after [aborted uploads](uploads-block-deletes.md).

**Not fixed.** With one free zone per target or none, reads work, but deletes need a drive added in each of three failure domains. The test for one zone is an expected failure, and checks that remedy.
Its cause was not examined separately. In the tester's cluster, which had none, I listed every segment: none was dead. Two checkpoint segments
would fit in one, but that copy needs a zone.

| Source of a zone | Why not |
| --- | --- |
| Log deletes in the root, as 0.1.0 could | A rebuild of etcd would undo them, so their chunks may not be reset |
| Reset one replica of a different segment on each target | Live data would have two copies without any fault |
| Continue a partly written zone | A restart seals it, and fencing relies on that |

**Tests.** `FullClusterTest.TagsDoNotUseUpTheReserve` and `BucketsAndTheirSettingsDoNotUseUpTheReserve`.
