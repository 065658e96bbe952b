# A stale drive with the last intact copy was erased

**Found** in the project's own records, and reproduced by an independent tester (a model) of the storage layer.

**Symptom.** Of three targets, two had reported a damaged chunk, and the third returned with an old drive that held it. After a gateway's restart, that drive was erased.

**Cause.** A range that cannot finish its recovery verifies its segments from zone reports, and looked only at their length. Reading that code showed three more cases that counted as a copy without evidence:

| Counted as a copy | Now |
| --- | --- |
| A replica of full length that is reported as damaged | No. If its only defect is a gap, its summary must list every committed record |
| A missing replica, as proof that the segment was released | Only if its target answers that it was not in a zone that became unreadable |
| A backing replica on a drive that serves, during a recovery | Only if its zone report shows it undamaged and long enough |
| The same while the range serves | Only if it is verified. A range cannot check one whose segment has another primary range |

**Why three copies cannot always be required.** With three failure domains of one drive each, the third copy can only go to the stale drive, and no write commits until it does.
Two stale drives leave one copy, and requests must still succeed within 10 s. Two other options were not built:

| Option | Why not |
| --- | --- |
| Read every payload of the other copies first | Writes would wait for a pass over a whole drive after two ordinary failures |
| Serve the stale drive again, as after an undetected rollback | Recovery has already relied on its being gone for good, and a rebuild could select its old zones |

**What remains.** If the cluster needs the stale drive's zones, damage on all other copies does not prevent the erasure unless a read or a scrub has found it before the ranges fetch their zone reports. That takes three failures. [A later fix](stale-drive-erased-before-a-scrub.md) therefore built the first option after all.

**Wrong guess.** The first scenario damaged another record of the backing replica. Repair then copied the intact one, and the erasure was right.

**Tests.** `CopyVerifierTest` and `StaleDriveTest.DamagedBackingReplicaDoesNotPermitErasure`.
