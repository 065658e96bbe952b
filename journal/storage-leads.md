# Leads in storage and recovery

These suspicions came from reading the code, or from single observations of independent testers (models). A *temporary scenario* ran once in the simulator, and was not kept.

| Lead | What was run | Result |
| --- | --- | --- |
| A foreign or unopened drive excuses a replica | A scenario | [A loss, fixed](bugs/foreign-drive-excuses-a-replica.md) |
| After an unidentified loss, moved chunks are unavailable | Nothing new | [Fixed earlier](bugs/lost-header-aborts-downloads.md) |
| One foreign zone header makes a drive foreign | Its test | [Fixed earlier](bugs/one-zone-makes-a-drive-foreign.md) |
| GC takes a backing replica that it has not verified | A temporary scenario damaged that replica, let its target return, awaited repair, and wiped the other two targets | Holds: the object was whole. A deferred replica never counts as a third copy, and GC writes two verified ones |
| `RepairPlan::make_item` skips a record that two torn replicas lack | `CopyTest.RepairDoesNotOmitARecordBecauseTwoRestartedSourcesLackIt` | Holds. Only a complete source proves a record uncommitted, and a torn one has the same state as that test's |
| One key's chunks exceed a merge step | A temporary scenario filled three targets of 256 KiB zones with 272,884 appends to one key, and 13,645 other objects, which it then deleted | No delete waited 10 s. A key that exceeds the whole reserve was not run; its merge would count as [blocked](bugs/deletes-wait-for-a-blocked-merge.md) |
| At 88.5% full, segments stay unverified after a rebuild without two targets | A temporary scenario with eight targets at 88.8% | 50 were unverified after 90 s, while three copies needed 118% of the capacity. The health was `ok` after the targets' return. By reading, a shared segment counts as unverified until it is repaired |
| A replacement with larger zones stops writes at 26% with health `ok` | A temporary scenario replaced one of three drives by one of equal size with four times the zone size | Writes still stop, because [a larger zone counts as a small one](bugs/zone-geometries-differ.md). They now get 507, deletes succeed, and the status shows `capacity_missing` and `zone_sizes_differ` |
| Five `--full` seeds were never diagnosed | They pass as regression seeds. 11,000 [new ones](simulation.md#new-seeds-during-the-work-on-030) ran | None failed. The five cannot be diagnosed, because their builds were not kept |
| A repeated recovery that has dropped an epoch start halts the cluster | A scenario | [Fixed](bugs/repeated-recovery-halts-the-cluster.md) |
| In a shortage, deletes wait for the first checkpoint after a failover | A scenario | [Partly fixed](bugs/deletes-wait-for-the-index.md) |
| `must_postpone_repair` ignores failure domains | A scenario | [Fixed](bugs/repair-fills-the-smallest-domain.md) |
| The rewrite of a shared segment onto larger blocks never ends | A scenario | [Fixed](bugs/shared-segments-onto-larger-blocks.md) |
| The only drive of a failure domain hangs | A scenario | [Reads stopped, fixed](bugs/hung-drive-stops-reads.md) |
| `rebuild --declare-lost` refuses one lost domain without a remedy | A temporary scenario lost etcd and one domain, 6 of 24 targets, and started those with empty drives | It was accepted with 600 chunks stored, and [refused](bugs/declare-lost-refuses-one-domain.md) with 3 or 60, where each of the six counted separately. `--ignore-missing-targets` then restored the whole trip and three copies |
| `LostCapacityTest` races the restart grace period | Both tests with seeds 1 to 8 before the fixes in the rows above, and `...UntilOneTargetIsReplaced` with 9 to 20 after them | All 28 runs passed, so the test is unchanged. The longest waits of the last 12 were 4.0 to 6.8 s, of the 10 s allowed. The race remains [by design](bugs/backlog-before-507.md): no write gets 507 during that period |
| An absent replica counts as proof of a release | A scenario with an undetected rollback | [A loss, fixed](bugs/rollback-counts-as-a-release.md) |
| A rebuild refuses a new target that is still mounting | Two scenarios | It omitted such a target, which was then erased: [a loss, fixed](bugs/rebuild-with-outdated-count.md) |
| A removed target counts toward `--targets` | A scenario | [Fixed](bugs/rebuild-with-outdated-count.md): it still counts, but the drives name the missing one |
| A removed target is logged as omitted by a rebuild | `RemovedTargetWithAnOldLogRejoinsOnlyWithAnEmptyDrive` | It is, if it was down during its removal and kept a log replica. No data is at risk, and its drive cannot show the removal, so it stays refused. The log and the runbook now name the case |
| A target with a mistyped name cannot be removed | `MistypedNamesAreRemovable`, and real processes | Holds. `remove` succeeded 21 s after the stop, when the restart grace period had ended |
| Targets that stop just after `init` count as incomplete in a rebuild | Real processes, once with a gateway and once without, stopped after 6 s | [Fixed](bugs/first-targets-count-as-incomplete.md) |
| Removed targets return as withheld | A temporary scenario removed three targets in three domains, and started them with empty drives | One was withheld, as documented, and `admit` made the cluster healthy. That stays: their disks may only be unmounted, and new writes would then vanish with the mount |
| A `remove` that times out says "no active controller" | A test with three controllers | [Fixed](bugs/remove-reports-no-controller.md) |
| The remedy of empty drives is refused when little data is stored | A scenario | [Fixed](bugs/declare-lost-refuses-one-domain.md) |
| Random rebuilds always ignore missing targets | They now add an option only when a refusal names it, and half pass a count of three. 3,500 new seeds ran with `--rebuilds` | None failed. A refusal without a destructive fault or a stopped drive fails the seed |
| A rebuild reports different histories after an interrupted erasure | One random seed, and `DriveWithoutASuperblockCountsAsHavingMissedTheLastRebuild` | Holds. The drive had only an old Read Only zone and no superblock, like a damaged original beside a rehearsal's copies. `--accept-old-drives` restores everything, and the random schedules pass it for such a drive |
| The same, if the Read Only zone holds a superblock from before that rebuild | Seed 173300294 with `--rebuilds`, at commit bbdff6d | Holds. The drive looks like one that missed the rebuild, and the refusal and the runbook both name `--accept-old-drives`. The simulated operator now also passes it for a named drive whose superblock zones are all Read Only, and the seed passes |
| An undecided delete or move makes a segment look dead before an erasure | A scenario with a delete | [A loss, fixed](bugs/undecided-delete-permits-an-erasure.md) |
| A rollback, a destroyed target and a stale drive hit records in the tail | `AbsentReplicaInTheTailDoesNotPermitErasure`, with and without a failover, and 20 seeds | Holds: the stale drive is kept. A later `declare-lost` of the destroyed target was not run |
| An undecided repair supplies the only copy that permits an erasure, and is dropped later | A scenario | [A loss, fixed](bugs/undecided-repair-permits-an-erasure.md) |
| With two failure domains, `key` and `credential` commands are slow | `credential revoke` on real processes | [Fixed](bugs/key-commands-wait-for-three-domains.md) |
| A rebuild drops the delete that permitted an erasure | A scenario, with and without the runbook's restart of every target | Holds with it. Without it, [a loss, fixed](bugs/undecided-delete-permits-an-erasure.md) |
| A damaged dead record keeps a stale drive | A scenario | [Open](bugs/dead-record-keeps-a-stale-drive.md) |
| Releases that were not logged exhaust an [old drive](bugs/old-drive-stops-recovery.md) | A temporary scenario filled three targets until 507, deleted 900 objects, wrote 480, and rolled one drive back in a power loss. In 24 of its 32 runs, offline zones left another drive at most three empty ones | Not reproduced: all recovered, but only two had a release while a drive was at the log's floor. By reading, a log that has borrowed the last zones starts a checkpoint, which records the release |
| One tester's run stalled with four stale drives | Its logs were not available. A temporary scenario made both drives of two targets stale, under load at 70% fill, with 3, 4 and 6 targets and 20 seeds each, half with a failover | Not reproduced: all four were erased within 24.1 s, and no write waited over 7.0 s. With six targets, 13 runs had 507s |
| Three targets refuse the drain that clears `writes_discarded` | A scenario | [Fixed](bugs/discarded-writes-remedy-refused.md) |
| That drain skips the capacity check, and could fill the cluster for good | One run on real processes, with four targets at 79% fill. A fifth target made the drain acceptable and was then killed, which left 104.8% | Holds. The status showed `capacity_missing` and no free space, so a PUT may get 507 meanwhile. After 28 s a PUT, a DELETE and the undrain succeeded, and then 60 of 60 PUTs |
| One full failure domain does not override a read lease | A temporary scenario, 10 seeds each: one of four domains had only 3 free zones, a GET leased a deleted object, and a second target then failed | Holds, with a delay. Space pressure counts only zones that form segments in three domains, so the lease ends once the second target is down. The longest PUT took 4 ms before that failure, 0.17 s after a crash, 1.8 s after a partition from the owner, and 3.2 s after one from all gateways |
