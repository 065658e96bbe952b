# A needed stale drive is readmitted, not erased

The sections from [The evidence returns](#the-evidence-returns) on describe the final design. The earlier ones record its first version.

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

## Independent review

By an independent tester (a model). **Verdict: keep it, with three fixes.** With at most two failed drives, no run lost or reordered an acknowledged write.

### Bugs

Each has a test in `drive_readmission_test.cc` that failed first. Random runs miss the first two, because they fail at most two drives at once.

| Bug | Effect | Fix |
| --- | --- | --- |
| Old copies of all three replicas were readmitted if the owner kept running. It "knew the end of its log", but only in memory | The readmission made the originals stale. On real processes, a trip of four chunks was unreadable after the originals had returned. 0.3.0 answered 503, and then served all of it | Nothing is readmitted while a serving range has an unreadable segment. That was the condition `no_intact_copy_segments`, whose test had been deleted |
| A readmitted drive no longer counted as absent, although repair had not begun | With etcd lost and the other two targets down, `rebuild --declare-lost` succeeded, and a trip had one chunk of four. An erased drive counts as a third missing domain | The superblock lists `kUnknownDriveId` until the repair has ended. 0.3.0 knows that entry |
| After a failed etcd transaction, the second attempt found the generation that the first had stored, took the drive for current, and returned | The drive stayed stale until its target restarted, and writes got 503. That is within the failure model | The second attempt completes the readmission |

### What held

| Question | Evidence |
| --- | --- |
| Can a forgotten seal let a deposed owner commit? | No: an append needs the current boot id, and the drive has no replica of that boot. The scenarios below pause the owner for 8 s |
| Can a short or missing replica make a recovery drop a record, or undo a delete? | Only an intact replica that has not restarted proves a record uncommitted. A zone that was finished in the image is complete |
| Faults during the readmission | One or two old drives, five faults (the owner's crash or pause, a power loss, a second rollback to the same image, the originals' return) and three moments: 30 scenarios with 20 seeds each, under load, with the history and durability checkers |
| Real processes | `tests/audit/test_stale_drives.py` rolls two of three drives back twice to the same images, and kills the busiest gateway at each readmission. The history passes, and the two drives alone then serve every object |
| Does a nearly full image block the recovery? | My guess was that it would. In 72 runs with 7 to 22 free zones in the image and up to 500 later writes, 70 resumed writes within 6.1 s, because a recovery also resets dead zones. The other two had filled all three drives, and got 507 |

### During the upgrade

Three targets as real processes, one stale drive, one run each on a loaded machine:

| Controller | Targets | Gateway | First write |
| --- | --- | --- | --- |
| 0.3.0 | 0.3.0 | 0.3.0 | After 3.3 s |
| 0.4.0 | 0.4.0 | Either | After 3.4 s |
| The other five combinations | | | None in 30 s. After 3.4 to 3.8 s once the controller and that target had 0.4.0 |

So a mixed cluster is safe, but **less available than 0.3.0**. A 0.3.0 controller erases nothing early, because no scrub completes: a 0.4.0 gateway reports none, and a 0.4.0 target refuses method 114.
A 0.3.0 target ignores the readmission. Reads continued in all eight runs, and the target then served the trip alone after a downgrade. The changelog has the remedy.
Keeping the scrub for one release would avoid the wait, at the cost of most of the deleted code.

By reading, a downgraded target reports a short replica as restarted but undamaged, and a 0.3.0 gateway does not spare dead zones. Both equal an undetected rollback, and matter only with a third fault.

### Where 0.3.0 kept more

By reading. Each case needs faults of all three drives of a segment, which the promises exclude.

- The first item of [What is weaker](#what-is-weaker) destroys bytes that 0.3.0 kept, though it could not serve them. The second loses no acknowledged write, but leaves an error where 0.3.0 answered 404. The last two cost availability only.
- A recovery that lacks zones resets dead ones without the reconciler's check for a last copy.
- Three damaged summaries count as complete. If two come from readmitted drives, a recovery can drop the last records. 0.3.0 waited, although it had erased those drives.
- Once a copy is readmitted, its original is stale. If the other two replicas are lost before the repair, the original keeps the data but does not serve. In 0.3.0 it served again.
- A blocked recovery does not count unreadable segments, so it can still permit the readmission of three old copies of a segment that is not in its log.

## The evidence returns

**All five cases were real.** Each got a simulator test that failed. The third was a wrong answer: a trip of four acknowledged chunks was served with one.

The first version's mistake was to treat a readmission as harmless because it erases nothing. It permits resets, and makes the original stale, so it needs evidence too.
The slow part of 0.3.0's evidence was only the reading of every record. There are now three rules:

1. **A readmission needs the evidence of an erasure, except that reading.** Every range, also one whose recovery is blocked, finds a full-length copy of each segment in the other drives' zone reports,
   and fixes in its root the undecided records on which that depends. This is `CopyVerifier` again, with a *shallow* scrub. It replaces `keep_last_repairs` and `awaits_zones`.
2. **A readmitted drive is no witness.** For the end of a log, its damaged summary counts as the stale drive did. A waiting recovery asks it again when the topology changes.
3. **The displaced original serves again.** etcd keeps the generation and write count that the copy lacked. A drive that has them is mounted at once, and only the replicas of other boots are unknown to it.

| Case | Test | Before | Now |
| --- | --- | --- | --- |
| An undecided delete | `UndecidedDeleteTest` | An unreadable object | 404, as in 0.3.0 (rule 1) |
| A recovery resets dead zones | `BlockedRecoveryKeepsADeadZoneThatHasTheLastCopy` | The last copy was reset | The drive stays stale (1) |
| Three damaged summaries | `RecoveryWaitsForItIfTheThirdReplicaIsDamaged` | A short trip | It waits, and the originals serve all of it (2, 3) |
| The original is stale | `ServesAgainAfterTheOtherReplicasAreLost` | 503 for ever | It serves (3) |
| A blocked recovery permits three old copies | `BlockedRecoveryPermitsNoReadmission` | Unreadable after the originals' return | They stay stale (1) |
| The only other copy has damage | `DeadZoneTest` | The old zone was reset | Still reset at version 2, until [dead zones were retained](#dead-zones-are-retained) |

At 75% fill, the first write follows after 7.3 s in one simulated run, against 7.8 s without the evidence, which is collected during `drive_release_delay`.

Two of the tests passed at first, because a repair read the damage before any reset, or because a recovery without a record to rewrite is not blocked. With other seeds, 4 of 32 runs of the third waited over 10 s.
I blamed standbys of the copies' boots, which was wrong: the recovery had kept the copies' summaries until its range was reassigned. `expect_trip_on_drive` also took the refusal of a crashed gateway for an unreadable trip.

### The upgrade

| Option | Decision |
| --- | --- |
| Readmit at any version | It stores no new format. But five of seven mixed combinations got no writes, and a 0.3.0 gateway has neither the reconciler's check nor rule 2 |
| Readmit only at version 2, and wait at version 1 | Safe, but a three-target cluster with one old drive would refuse writes until the finalization |
| **Readmit at version 2, and erase as 0.3.0 does at version 1** | Chosen |

Rule 1 needs most of 0.3.0's code anyway. The rest is `kScrubReplica` with the rewrite of a drive's metadata, and `no_intact_copy_segments`. It can be deleted once upgrades start at 0.4.0.
Until the finalization, writes wait for the full scrub, as in 0.3.0. The tests that required a stale drive are as strict as before at version 1.
`test_writes_resume_with_a_stale_drive_during_an_upgrade` upgrades one role of a real 0.3.0 cluster. Its three cases failed with the first version.

## Dead zones are retained

One loss remained. It took three faults: one replica is lost, the second is damaged, and the third drive is stale, with an image from before GC moved the chunks. Its old zone is dead, and was reset before a repair had found the damage,
or by a blocked recovery. 0.3.0 kept those bytes, although no command could read them, and refused all writes until the drive was replaced.

| Option | Decision |
| --- | --- |
| Reset no old zone until one copy of every segment has been read | A drive in use has [about 25 empty zones](bugs/writes-wait-for-a-stale-drive.md) at any fill, so writes would wait for hours again after a single fault |
| Keep old zones only while the drive has free ones | It would pass the test, and for the same reason protect almost no real drive |
| Readmit nothing while a last copy has damage | [Damage in a dead record](bugs/dead-record-keeps-a-stale-drive.md) would stop writes for ever again, and the drive could not supply the last intact copy |
| Each range checks its own segments before it resets an old zone | The reconciler, the releaser and the recovery would each need the check. After a split, the old zone and the moved chunks may also have different primary ranges |
| **The drive refuses those resets until every segment has two copies, or one that has been read** | Chosen |

The earlier options had overlooked that a single fault leaves two other copies, so nothing needs to be read then. A readmission stores `retains_old_replicas` in the superblock, and the drive serves reads and its free zones at once.
The controller asks all ranges for a second scrub, with the existing `CopyVerifier`, and then ends the retention. If a last copy is damaged, the retention lasts until that segment is repaired, moved or deleted.
`DeadZoneTest` now passes at versions 1 and 3, also after a restart of the target, and `MovedTripTest` checks that the retention ends.

The retention needs cluster version 3. It had no such condition at first, but a controller of 0.4.0 never ends it, and a gateway of 0.4.0 would complete its scrub without reading a copy.
So until the finalization, a readmission is that of 0.4.0, and can reset that last copy. `UnfinalizedMovedTripTest` checks that nothing is retained then.

It costs 1 to 3 s. In these simulated runs, each target has 512 zones and is half full, the image follows 3,000 overwrites and lacks 1,000, and 10 PUTs per second continue. Each cell has three seeds, and no write got 507.

| Faults | Drive latency | Longest wait before | Now | The retention lasts |
| --- | --- | --- | --- | --- |
| One of three drives is stale | 2 ms | 3.9 to 4.8 s | 5.0 to 6.0 s | 1.2 to 1.7 s |
| The same | 20 ms | 6.3 to 8.3 s | 7.7 to 9.0 s | 1.2 to 2.2 s |
| One of four is stale, and another is down | 2 ms | 4.3 to 4.8 s | 6.3 to 6.5 s | 1.7 s |
| The same | 20 ms | 9.9 to 12.2 s | 13.8 to 14.2 s | 3.2 to 4.2 s |

With two faults, the retention grows with the data that was written to both drives since the image, because each such segment has one copy, which must be read or repaired. Once the image's free zones are used, writes wait for that.
0.3.0 read a copy of all of the drive's segments first. Two unread copies still count as sufficient, so the old zone is lost if both are damaged in the same record.

## A second readmission

An independent tester (a model) rolled back two of four drives repeatedly at 80% fill. Once, a drive stayed stale for ever, and writes got 507. The simulator met the same in about one seed of 5,000. Nothing was lost.

A release is not logged while the log lacks zones, so the next owner lists the dead segment again. `CopyVerifier` excuses such a segment if one replica is absent and the range does not refer to it.
But a drive that was ever readmitted answers `damaged` for every missing replica of an earlier boot, even one that it has reset. With the other two drives stale, all three replicas were unknown, and the scrub never completed.

| Option | Decision |
| --- | --- |
| The drive remembers what it has reset | It needs a stored list without a bound |
| Skip every segment that the range does not refer to | Unsafe for a shared segment: the other ranges ignore a defective one, because their list of replicas may be outdated |
| Count `rolled_back` as absent in the shallow scrub only | The retention's scrub would still never complete |
| **Count it as absent in every scrub** | Chosen |

An absence never proved a release, because an undetected rollback looks the same. So every range that lists the segment still checks that it does not refer to it, and a recovery still fixes the freeing record in its root.
`SegmentThatAReadmittedDriveHasResetDoesNotPreventTheNextReadmission` failed 30 of 30 seeds, and passes them. Its first two forms showed nothing: one rolled back all three replicas of a segment before its repair,
and in the other, repair had replaced the old replicas, whose zones were active in the image.

By reading, a dead segment still blocks the scrub if its replica on the readmitted drive is short, and the other two drives roll back before it is reset or repaired.

## Two drives at once

The same tester saw writes wait 10 to 15 s. The first readmission changed the topology within 25 ms, before the second target's next heartbeat. That invalidated the scrub and restarted `drive_release_delay`,
and the first drive retained its dead zones meanwhile. [This scenario](two-stale-drives-test.patch) rolls back two of four drives at a high fill, up to five times, under load:

| Option | The two readmissions are apart by | Both retentions end after | Result |
| --- | --- | --- | --- |
| Before | 3.7 s | 10.6 s | 296 to 386 writes got 507, in each of 7 seeds |
| No delay while another drive retains its zones | 0.9 to 1.6 s, for a new scrub | 6.6 s | One seed: no 507, and a wait of 10.5 s |
| **The decision holds for every target that was up, until it restarts or goes down** | 0.1 s | 6.6 s | No 507 in 7 seeds. Five still have a wait of 10.2 to 11.4 s, in 5 of 26 rollbacks |

The chosen rule needs no new evidence, because it equals a directive that was sent to both targets and reached one late. `TwoDrivesAreReadmittedAfterOneDelay` failed 30 of 30 seeds, and passes them.

The remaining wait follows the retention. In the one trace that was read, repair had filled the first drive that reset its zones, so three drives were at their floors while the fourth had 200 free zones, and GC cleared the backlog slowly.
The scenario is not in the suite: it takes 10 to 30 s, and fails too irregularly for an expected failure.

## A test that chose a crashed gateway

`MovedTripTest` sent its DELETE to a random gateway, although its set-up crashes one of the two. It failed 16 of 30 seeds with `connection refused`, and the default seed after an unrelated change. It now names the running gateway, and passes all 30.
