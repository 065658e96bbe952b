# Three unheard targets made the status `unavailable`, although every read succeeded

**Found by** an independent tester (a model) of the [rule for missing copies](../missing-copies.md), which caused it. No release had it.

**How it showed.** The controller could not reach the three targets of one segment, which the gateways reached. The status showed `segments_unreadable` for as long as the links were cut.

**Cause.** The map publishes an unheard target as down. Reads still try it, but the ranges count none of its replicas.

**Fix.** While a range reports unreadable segments, unheard targets return to service, one per topology change. Repair then has a source, and replaces the replicas of the others. They leave again once every segment has three copies.
The status counts unreadable segments only when no such target is left to return, so a real loss shows a few scans later.

**Rejected.** Changing only the status: the controller does not know which segments are on which targets, so it would hide real losses. Returning all of them: nothing would be repaired.

**Cost.** While other segments are really unreadable, the unheard targets stay in service.

**Tests.** In `UnheardTargetsTest`: `SegmentWithOnlyUnheardReplicasIsReadableAndRepaired` and `DoNotHideUnreadableSegments`.

## What remains

A target that the controller has never heard in its term [cannot return](unheard-target-stops-writes-beside-full-domain.md#what-remains), so three of them still cause this status.
`SegmentIsReadableWithoutAReportInTheCurrentTerm` is expected to fail.
