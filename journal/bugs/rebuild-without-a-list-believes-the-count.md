# A rebuild whose drives had no list of targets believed too low a count

**Found by** the simulator: seed 172113618 with `--rebuilds`, at commit 1b83b73.

**Symptom.** Three of four targets ran without their disks, and the fourth had an old drive whose superblock zone was offline. `rebuild --targets 3 --declare-lost` did not refuse
for the three missing failure domains. In that run it then failed on an incomplete manifest. In the scenario it succeeded, without the last two acknowledged appends.

**Cause.** The [list of targets](../target-list.md) corrects too low a count, but the only mounted drive had lost its list. A drive that only 0.2.0 has written has none either.
The count then left room for two missing targets, so the third empty one passed as new, although it was registered.

**Wrong guess.** The two latest changes to which targets may have data were suspected first. By reading, neither affects a rebuild that finds no list.

**Fix.** If neither a drive nor etcd names a target that has served, the count is at least the number of registered targets.

**Rejected.** Adding every empty target to the missing ones would refuse a cluster of 0.2.0 with two lost targets and a replacement under a new name.
Counting a drive without a superblock as an incomplete failure domain would not cover the drives of 0.2.0.

**Cost.** Such a rebuild counts a new, empty target beyond `--targets` as missing. It then needs `--declare-lost`, or an empty etcd without that target.

**What remains.** Without a list, a target that has not registered is known only from the count and the segment tables, as in the [open case](rebuild-with-outdated-count.md).

**Test.** `MissingTargetListTest.CountsEveryRegisteredTarget`. With the fix applied to that commit, the seed passes. It was not run with real processes.
