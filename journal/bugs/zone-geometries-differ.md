# Targets with other zone or block sizes stopped writes, repairs and drains

**Found by** independent testers (models) of the upgrade and operating procedures.

**How it showed.**

1. One added target with an eighth of the others' zone size: 507 at 12% fill.
2. A replacement with smaller zones or larger blocks: repair and drain never finished.
3. After all drives were replaced by ones with four times the zone size: 507 at 33% fill, with health `ok`.

**Cause.** Everything counted zones as if they were equal. A segment holds as much as its smallest zone, and placement favoured the target with the
most zones (1). Repair copies a segment into one zone, and repeated a copy that could not fit (2). GC measured a segment against its own capacity, so
a full small one in large zones was never merged (3).

**Fix.** Gateways and the controller derive one minimum zone capacity from the writable targets: the one at which the most data fits.

- A target with smaller zones gets no new data and adds no capacity. A larger zone counts as one of that size. The status names both values.
- When a copy does not fit, GC rewrites the live records to new segments that include the destination, so those have its geometry.
- GC measures a victim against the zones that its survivors would get.

I rejected refusing such drives: mixed clusters already exist, and ZNS drives dictate their geometry, so a refusal would prevent a change of hardware.
A plain evacuation does not solve (2) either, by reading: it defers the third replica, so its output is again too large. My first version counted the
unused part of a large zone as live data. One replaced target then made the status report 149.5% of the usable capacity.

**Cost.** A segment that does not fit is first copied in vain. The problem `zone_sizes_differ` leaves the health `ok`, because a rolling replacement waits for that.

**Test.** `ZoneGeometryTest` and `FourTargetZoneGeometryTest`.
