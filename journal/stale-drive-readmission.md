# A needed stale drive is readmitted, not erased

## Problem

A stale drive served again only after its erasure. If writes needed its zones, that was safe only once another copy of every segment had been read,
so they [waited 20 to 42 s](bugs/writes-wait-for-a-stale-drive.md) in the simulator, and for hours at production's size. [Damage in a dead record](bugs/dead-record-keeps-a-stale-drive.md) kept the drive stale for ever.
The evidence for that one decision had grown with each of a dozen bugs: a requested scrub, a verifier of copies, rewrites of the other drives' metadata, and assumptions that a stalled recovery stored in its root.

## Options

| Option | Decision |
| --- | --- |
| A new drive id at once, and erasure zone by zone as each segment's evidence arrives | Not built. It needs two identities on one drive, a protocol for the evidence, and rules for the rebuild, all in addition to the scrub |
| Keep the id and the contents | Chosen |

The cluster must already survive a rollback that nobody detects. A restarted replica proves nothing by lacking a record, repair replaces short and missing replicas, and the
reconciler resets resurrected ones. Those are an erasure zone by zone, each with its own evidence. A detected rollback can use them too, with more care, and with no new stored format:

- The superblock gets `unidentified_loss`, so a missing replica is unknown, not absent. The zones that were active are listed as damaged. Finished ones are complete, and need no repair.
- Every range must first know the end of its log without the drive. So three old copies do not start a cluster without its latest writes.
- If the other drives have room, repair still finishes first and the drive is erased, as before.

## Results

| One simulated run each | Before | After |
| --- | --- | --- |
| First write at 75% fill, with commands of up to 100 ms | 20.2 s | 7.8 s, of which 3 s are `drive_release_delay` |
| A damaged dead record in the last other copy | Stale until it is replaced | Serves |
| The stale drive has the only intact copy | Unreadable | Readable |

`CopyVerifier`, `kScrubReplica` and the recovery's search for the record that frees a segment are deleted. 300 seeds passed, also with `--full` and `--rebuilds`.

## What the old tests found

All three need faults of all three drives of a segment.

- **The last copy was in a dead zone.** GC had moved the trip after the image, and the new replicas were all lost. The reconciler reset the old zone, which the earlier version would have kept.
  A range now resets nothing from a target's earlier boots while that target lacks a replica of a segment without any verified copy. The first attempt spared only orphans, but the zone was that of a backing segment.
- **The last copy was an undecided repair.** The scrub had stored such a record in the root. A stalled recovery still does, if none of the old replicas is readable.
- **A short replica's summary looked intact**, because the superblock's list of damage only made a recovery verify the payloads. It now counts as damaged after a rollback.

## What is weaker

- If the only other copy has damage that nothing has read yet, and GC has moved those chunks since the image, their old zone on the stale drive is reset. No command could have read them there.
- An undecided delete no longer has to be kept, so its object can remain and be unreadable. The bytes then stay on the drive.
- A readmitted drive offers only the zones that its image had free, until a serving range resets the dead ones. An image without a free zone fails the drive, which must then be replaced.
- A stale drive that a rebuild would also have excluded is not readmitted.

## Replaced tests

| Tests | Asserted | Now |
| --- | --- | --- |
| `UndiscoveredDamageTest`, `DamagedBackingReplicaDoesNotPermitErasure`, `TornFooterTest.DamagedRecordPreventsErasure` | The drive stays stale for 90 s | It is not erased for 90 s. `ReadmittedDriveSuppliesTheLastIntactCopy` adds an image that has the trip |
| `UndetectedRollbackTest` | The same | It is not erased, and the trip is readable or its zone unchanged |
| `UndecidedDeleteTest` | The delete is kept | That, or the trip is readable or its zone unchanged |
| Six cases of `MembershipTest` | When the controller permits an erasure | `StaleDrivePolicyTest`: when it readmits, and that it permits no erasure |
| `CopyVerifierTest`, `CodedCopyVerifierTest`, `RequestedScrubTest` | | Deleted with their code |
