# Offline zones stop deletes on a full cluster (open)

**Found by** the simulator; see [zone-exhaustion.md](../zone-exhaustion.md#still-open).

**Symptom.** Three targets of 64 zones are filled until 507, and then all empty zones of one go offline. In one run, 147 of 1,436 deletes
succeeded, and the next still failed after 20 s. The status shows `range_stalled`. With one empty zone left and a failover, the first delete failed.

**Cause.** A delete is a log record with three copies, and GC needs a zone to free one. With three failure domains every segment needs the
exhausted target.

Seed 110007747 at 4226bb6 reached that state without an offline zone on the exhausted targets. After two drive faults on four full targets, a merge and a checkpoint left one zone.
The owner crashed while its log held it, and a replica of that log was then lost. Recovery had no zone for its rewrite, so reads stopped too. Such a range now [serves reads](failover-needs-three-domains.md).

**Not fixed.** [One related wait](deletes-wait-for-a-blocked-merge.md) is fixed. For a target without any free zone, [three sources of one](tags-block-deletes.md) were rejected on paper. A larger reserve only moves the limit, since any number of zones can go offline. Added capacity ends it.
The remedy of `range_stalled` now says so; it had only named targets that are down.

Two attempts were built, run and withdrawn:

| Attempt | Result |
| --- | --- |
| The log never takes the last zone, so that recovery always has one | With one free zone, deletes then stop without any further fault: `OneFreeZoneSufficesForFailoversAndThenForDeletes` fails. With none, they stop as before |
| A target without a free zone resets one or four sealed replicas, and leaves them to repair | The durability checker fails the run: an acknowledged PUT is left in two failure domains |

No rule for zones can fix the first case: if every usable zone of the third domain holds live data, it can store a record only by destroying a third copy.
A fix needs deletes and moves that commit without that domain, for example on two targets and in etcd. That changes the commit rule, and was not built.

**Tests.** `ThreeDomainKnownIssueTest.OfflineZonesStopDeletesOnAFullCluster` and `FaultsWhileTheLogHoldsTheLastZoneStopDeletes`, both expected failures.
