# A restart forgot reported damage

**Found by** an independent tester (a model) of the storage layer.

**Symptom.** The scrubber reported a flipped bit while the gateway was down, and the target restarted a minute later. The health
returned to `ok`, and the replica stayed damaged. After the other two drives were replaced, the object was lost.

**Cause.** The mark was only in memory, while the superblock stored a scrub position beyond the replica. The next pass is up to six days later.

**Fix.** The superblock lists the damaged replicas, and is written as soon as one is found. A restart marks them again, and a reset removes them.
The list holds 8,192 ids. Beyond that, the stored scrub position stays at the last listed id, so a restart scrubs the rest first.

| Option | Why not |
| --- | --- |
| Hold the scrub position before the first damaged replica | It misses damage that a read finds behind the position, and the health is `ok` until the pass arrives |
| A bitmap of zones | A zone that is reset and reused before the next superblock write would mark an intact replica |

**Cost.** One optional field in the superblock, and a superblock write for each find. A replica whose read error was transient is now replaced
also if its target restarts first. A crash within that one write still forgets the find.

**Test.** `DamageTest.ReportedDamageSurvivesRestartsUntilTheReplicaIsReset`.
