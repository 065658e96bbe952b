# Nothing was repaired above 90% fill, and stale drives were not erased for it

**Found by** the project's own audit ([run 35](../independent-check.md)), and a review of the documented exceptions.

**How it showed.** 61 objects stayed at two copies while two stale drives were not erased. A cluster whose three copies would need over 90% of
the capacity never repaired a large loss, even if it was idle and the copies fitted.

**Cause.** Gateways postponed such a repair while they still had free zones. The controller erased a stale drive at once only if they had none, and
otherwise after 60 s without a new minimum of the backlog. Overwrites keep setting new minima.

**Fix.** Such a repair runs if the free zones and the collectable garbage hold one zone per missing replica, the reserve, and the 2% with which a cluster is not full.
It pauses while writes wait for zones or the totals are provisional. The controller uses the gateways' predicate: if the copies would exceed 90%, two
verified copies of every segment suffice for the erasure.

**Failed attempts.**

- The first version compared live bytes with the capacity, and paused above a pressure of 0.275, later 0.1. Live bytes omit the ends of zones, which took 4 to 8% here. So it began
  a repair that did not fit, used up the free zones, and stopped with 184 of 475 segments left. By the code, any such limit also stalls a repair that fits:
  GC collects segments that are 90% live only above a pressure of 0.4.
- Requiring the collect watermark to remain refused a repair that fits, because that watermark falls as the fill rises.

**Cost.** After such a repair the cluster is fuller, so GC is slower and writes get 507 sooner. That was not measured for this version.

**Remaining.** A repair that would leave the cluster full waits for deletes or drives, and the status reports `capacity_missing`.

**Test.** `HighFillRepairTest`.
