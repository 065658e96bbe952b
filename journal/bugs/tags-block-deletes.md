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

**Cost.** On a full cluster these requests get 507, also a new lifecycle rule. A change of settings reads etcd once more.

**Not fixed.** This does not free a cluster whose reserve version 0.2.0 has already filled with tags. That needs added capacity.

**Tests.** `FullClusterTest.TagsDoNotUseUpTheReserve` and `BucketsAndTheirSettingsDoNotUseUpTheReserve`.
