# A repaired offline zone made a restarted target useless as a witness

**Found by** the simulator: seed 173320464, at commit e631a7d.

**Symptom.** A zone of target0 went offline, its replica was repaired, and the health was `ok`. Two other drives then returned stale, and all nodes lost power.
One range waited for those two drives without end. Nothing was lost.

**Cause.** The superblock recorded an offline zone only after its replica's reset, which waits until every range has adopted the repair. The faults prevented that.
The next mount could not read the zone's header, so every missing replica of the earlier boot counted as damaged. An empty standby segment on those three targets then had no witness.

**Fix.** A running target knows the zone's replica. Once a read, a scrub or a zone report has met the zone, the superblock lists that replica as lost and the zone as retired, in one write.
Both fields existed. The entry is omitted again after the replica's reset.

**What remains.** A zone that goes offline unnoticed before a restart is still an unidentified loss, as is one beyond 256 lost replicas on a drive. No repair has preceded the first, so the same wait then takes three failed drives at once.

**Tests.** `DamageTest.ReportedOfflineZoneMakesOnlyItsOwnReplicaUnknown` failed before the fix. `ResetReplicaInAnOfflineZoneIsAbsent` guards the omission.
The seed passes, but the earlier superblock write changes its faults. Without the zone report's part of the fix, its faults are the same up to the power loss, and the range serves 1.0 s after its reassignment.
