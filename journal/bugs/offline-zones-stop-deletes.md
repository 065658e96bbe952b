# Offline zones stop deletes on a full cluster (open)

**Found by** the simulator; see [zone-exhaustion.md](../zone-exhaustion.md#still-open).

**Symptom.** Three targets of 64 zones are filled until 507, and then all empty zones of one go offline. In one run, 147 of 1,436 deletes
succeeded, and the next still failed after 20 s. The status shows `range_stalled`. With one empty zone left and a failover, the first delete failed.

**Cause.** A delete is a log record with three copies, and GC needs a zone to free one. With three failure domains every segment needs the
exhausted target.

Seed 110007747 at 4226bb6 reached that state without an offline zone on the exhausted targets. After two drive faults on four full targets, a merge and a checkpoint left one zone.
The owner crashed while its log held it, and a replica of that log was then lost. Recovery had no zone for its rewrite, so reads stopped too. Such a range now [serves reads](failover-needs-three-domains.md).

**Not fixed.** [One related wait](deletes-wait-for-a-blocked-merge.md) is fixed. For a target without any free zone, [three sources of one](tags-block-deletes.md) were rejected on paper. A larger reserve only moves the limit, since any number of zones can go offline. Added capacity ends it.

**Tests.** `ThreeDomainKnownIssueTest.OfflineZonesStopDeletesOnAFullCluster` and `FaultsWhileTheLogHoldsTheLastZoneStopDeletes`, both expected failures.
