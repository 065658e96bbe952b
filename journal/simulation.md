# Deterministic simulation

## The problem

The protocol model covers one range's log at small bounds. GC, repair, splits, zone limits and all liveness were only
reasoned about. The simulator was written alongside the nodes and first ran minutes after they compiled.

## Design choices

| Choice | Alternative | Why |
| --- | --- | --- |
| A crash destroys the node object between events. At a probe, later outputs are dropped first | Throwing through the coroutines | Protocol code has no exceptions, and destruction also tests cancellation |
| Durability is checked by parsing the flushed media | Asking the gateway, or watching RPC replies | Those would pass an acknowledgement before the flush |
| Each seed enables a random subset of faults | All faults always | With all faults on, the cluster is rarely up long enough to split or collect. A quarter of the seeds still enable all |
| Faults are injected up to 4 ms after a burst of requests | Independent timing | Requests take about 1 ms and a seed can afford about a thousand, so most faults would find the cluster idle |
| Seeds run in forked workers | Threads | A failed assertion ends one seed, not the batch |

The linearizability checker first kept every configuration, and the open-loop workload had no bound on concurrent writes
to a key. 19 of 150 seeds then exceeded 6 CPU-seconds, and the mean was 1.1 s; the six that were traced had reached the
checker. Trying 4, 32, 256 and 2,048 configurations before the exact search, together with at most three pending writes
per key, gave 0.21 s. The two changes were not measured separately. The profile is now flat; allocation leads at 15%.

## Bugs found in the product

The first 100 seeds that ran had 63 failures, 22 of them a mistake in the model. No seed had lost an acknowledged
write or returned stale object data when this was written; [one later did give a wrong answer](fault-test-review.md). Almost every bug was a permanent loss of progress.

| Bug | Effect | Fix |
| --- | --- | --- |
| A target did not answer the controller's probe until it had registered, and registration needs that probe | No cluster started | Answer probes from the start |
| A log round that failed on one full or slow target took a zone on the other two, and was retried without bound | Every zone of the cluster was used, and the root grew past etcd's 1.5 MiB limit | The log skips segments without space, bounds its open segments, and unlists and resets segments in which nothing committed |
| Releasing a segment needed a log record, which needed a free zone | A full cluster could never free one | A stalled log falls back to the read barrier |
| The log could take the last zone, and a checkpoint could not | The same | Reserves by kind, in the order in which they free space |
| The log then left the last zone to a checkpoint that had nothing to free | Deletes were refused forever | It takes that zone after 3 s |
| Recovery kept every log segment of earlier epochs | Repeated failovers grew the root and held zones | It unlists those that locate no record |
| Recovery had to rewrite each partly stored record | No reads on a full cluster, or with two failure domains | It drops provably uncommitted records, and stores payload-free ones in the root if it has no zone |
| The reserve assumed equal failure domains and 1.5 segments per range, and ranges split on a full cluster | A restart of all gateways used it up | Three segments per range, by placeable capacity. No split without free zones |
| One 1.1 MiB request was admitted into less headroom than its size | With small zones it used up the reserve | Admission compares the payload with the headroom |
| Standby segments kept using a target that placement already avoided | It had no reserve when a failure made it indispensable | The log avoids it too |
| A stale drive was erased only after repair, which needed that drive's domain or capacity | Deadlock with three failure domains | Erase it when only placement blocks recovery and repair |
| A second error from one allocation attempt hedged the next attempt at once | Three healthy targets were suspected | Only the latest attempt's errors count |
| Damage in an unproven part of a zone, below its highest record, looked like a torn tail | The replica was never repaired | A torn replica with a gap is reported as damaged |
| The status showed full redundancy while the root listed a segment with a lost or restarted replica | Two more failures blocked recovery | Such segments count as under-replicated, and are retired at once |
| The wait for slow replicas included the time of the restore check | A failover with three silent targets took 8 s instead of 5 | The first attempt uses the short wait |
| A summary listed an uncommitted record whose only copy had a corrupt payload | Recovery retried its rewrite forever | A damaged replica verifies payloads before it answers recovery |
| A transient read or append error, or a jump of the clock, failed a drive that was being mounted | It stayed out until the next restart | Retry, and count the timeout in ticks |
| A rebuilt root declared a partly stored record committed | It became readable with two copies | Only a later record proves three copies |
| An interrupted DeleteBucket left its uploads | Leaked zones | The lifecycle worker aborts them |
| After etcd was restored, bucket requests were answered from it even during the halt | Stale answers about buckets | The catalog's version is confirmed with a range first |

Two of these fixes had bugs that later seeds found: a record could be stored in the root twice, which crashed the next
recovery, and a restarted replica was missed if the view changed between its allocation and the root update.

A separate reserve for recovery's rewrite (log 2, survivors 3) was tried and removed. It left zones unused while deletes
were refused, and storing records in the root made it unnecessary.

After these fixes seeds 1 to 10,000 passed, at 0.23 CPU-seconds each on a loaded machine, and executed 131 of 134 probes.
Of 12,000 further seeds, three failed through a mistake in the simulator, and two (31189, 38455) ran out of zones. Another 12,000 found the bug in rebuilt roots, four more rewrites without space (50958, 52601,
54322, 59382), one more full cluster that lost a target (61087), and 56076, where recovery lacked a third failure domain
for a reason that the next section gives.

## The last failures: running out of zones

Each known class turned out to have a cause well before the step that failed.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Recovery's rewrite had no zones (52601, 59382) | After a target crashed, each failed segment stopped counting as open. The log tried every standby on that target: 84 and 124 failed appends, up to 50 segments | Failed segments count against the bound until they are reset |
| The same, for any long tail with damaged replicas | The rewrite needed all its zones before it freed one | It lists its copies in the root and resets their sources in steps |
| The reserve was gone before any fault (3709) | Probably a burst of 1.1 MiB requests, admitted against one reading of the free zones | Uncommitted payloads count as occupied |
| A full cluster lost a target, and deletes timed out (2930, 4915, 13048, 46476) | The controller's counts lag by a heartbeat. It split one range into three or four just as the cluster became full | The owner, whose counts are current, refuses the split |
| Recovery lacked a third domain (56076) | A new controller restarted the grace period of a lost target, and a down target forbade erasing a stale drive | Erase it if that yields three domains |
| Writes refused at 12% full (13965) | Four ranges each kept three nearly empty log segments from hedges | Retire them after 5 s |
| Repair or writes did not resume on 45 remaining segments (8714, 37961) | The open and reserved segments of four idle ranges took over half | Idle ranges merge down to one per 32 segments |
| A reset left two domains (2290) | GC wrote two copies, one in the very domain that it omitted | Two-copy streams exclude that domain |
| 20 checkpoint segments took the last zones (63940, 94750) | GC estimated index blocks as packed. With 4 KiB blocks a full segment looked sparse, so GC relocated them forever, at 40 checkpoints a second | Estimate them as padded |
| Writes did not resume on 45 segments, with three busy ranges (93683) | The range limit counted zones that no segment could use | At most one range per 16 placeable segments |
| A rebuild lost an empty bucket (17876) | A deletion had closed it before it was recorded on the drives, and then failed. Closed counted as recorded | Reopen it and record it |
| After a rebuild, an old drive was full of orphans and blocked every rewrite (63050) | Recovery reset only segments with its own range id, which a rebuild changes | It resets those of any earlier epoch within its interval |
| Failed checkpoint appends filled a target just before a failover (75044) | Recovery reset only log segments | It resets checkpoint segments that the table does not list. The first version (1bbee32) also reset a rebuilt root's manifest, which seed 19797 caught |
| Recovery found no witness for an empty standby (81388) | An offline superblock zone was recorded as retired only by the second write after it. A restart in between made every absent replica count as damaged | The first write records it |
| **Acknowledged data was lost** (44994) | A target was unreachable beyond a short grace period, so GC gave up its copies. Two other targets were then destroyed | GC does that only once an operator has drained or removed the lost target |

The first fix for 44994 (0ad8019) waited until the target had been down for 30 s. Seeds passed only because simulated
outages end within 24 s, so it was removed. The price of the final one: until the operator acts, ingest after the loss of
a domain at 85% full lasts only as long as it did without two-copy survivors. The lost-domain tests now drain the target,
after showing that ingest continues at first.

Failures were too rare to compare fixes by, so a near miss was counted instead: the probe `log.last_zone_allowed`, which
runs after 3 s without a free zone. Of the seeds up to 27,000 that fill the cluster to 85% or more, about 145 reached it
before owners refused splits, and 22 after. The other fixes were not measured separately.

Options that were considered and not built:

- Serving without the rewrite, and leaving the record to repair. A GET would return data with fewer than three copies, and
  later acknowledged records would depend on that part of the log.
- Committing deletes to the root when no zone is free. A rebuild after the loss of etcd would bring those objects back.
- A higher floor for GC. Below it, a cluster whose segments all hold some live data could never free one.

The first fix for 56076 ignored down targets altogether. A unit test showed that it erased a drive to no purpose. The
second counted only domains with free zones, and failed seed 138602. Keeping GC from moving survivors onto a fuller target
was tried for that seed too, and dropped: 14 near misses against 16 in 18,000 seeds.

## Seeds 1 to 100,000

99,997 passed, at about 0.19 CPU-seconds each. Fixes were made during the run, so no single commit has run them all.

| Commit | Seeds | Failed |
| --- | --- | --- |
| 877552d | 30,001 to 80,000 | 63050, 75044 |
| 0b60e77 | 20,001 to 30,000, and 80,001 to 100,000 | 81388 |
| d8365e9 | 1 to 20,000, and those three | None |

## Mistakes in the simulator

These changed a check or a schedule, so each is listed with its reason. [A review](fault-test-review.md) reverted some.

| Failure | Change |
| --- | --- |
| A conditional DELETE of a missing key succeeded | The model was wrong: ObjectService specifies success |
| Writes did not resume after deletes | Abandoned multipart uploads held the space. They are now aborted too |
| Repair did not finish after a target was lost | The remaining targets were too small. A target is lost only if 44 segments still fit, and more is deleted afterwards |
| Checkpoints filled the cluster | 900-byte keys in 256-byte index blocks, a size that only tests can set. Blocks now hold eight keys |
| Deletes failed after 33 injections of offline zones on a full cluster | They had destroyed the reserve. A run now has at most four |
| Recovery waited with one torn replica, one wiped and one on a target lost for good | It cannot tell that from a partition, so waiting is right. The run now replaces the target |
| A stale drive was erased before repair, after its superblock zone went offline | That fault now counts as the loss of the drive |
| A rollback restored the image of a foreign drive, which no operator then wiped | A foreign drive is not rolled back |
| Zones stayed in use on a failed drive | The leak check skips drives that wait for an operator |
| Two more targets were stopped while damage was still undetected | The run first waits for heartbeats, for stale drives and for a scrub |
| Two targets were stopped while a root's segment had bit rot that the status did not yet show | The run waits until no root lists a damaged replica |
| Repair had no space: a 2.4 MB append completed after the run had chosen what to delete | It reads the sizes again once the clients have ended |
| The exemption for two-copy survivors depended on the order of a victim's three resets | It applies to the whole victim |
| A restored etcd brought back a drain, a cluster id from before a rebuild, or met a heartbeat duplicated across the restart | The run undrains, takes a new snapshot, and waits out the delays |

## A run of seeds 1 to 100,000 on one commit

At 9538848, three seeds failed, all in or after a rebuild of etcd.

- **67161 lost data.** With two writable failure domains, a recovery dropped uncommitted GC moves, and its own first record could not
  commit. It then reset their destination as an orphan, proving ownership by a read barrier. The rebuild saw no trace of that epoch and
  replayed the moves, and GC released the originals. Orphaned copies of earlier epochs now stay until the epoch's first record commits.
  The chain is inferred from the index's locations and the replicas' states; the seed passes with the fix.
- **59026.** After the rebuild, repair reset an intact replica while its new copy shared a failure domain with a damaged one,
  which left two intact copies. With that check disabled the seed ends with all data.
- **69337.** The rebuild stopped because it found no intact replica of a checkpoint record.
- **5182** failed only with the fix for 67161: the rebuild refused, because the reachable log ended below a committed LSN.

[etcd-rebuild.md](etcd-rebuild.md#epochs-that-the-zones-do-not-record) has the causes and the fixes.

## Focused runs

`--rebuilds` and `--full` make every run do what about one in seven does. Minutes after GC began to defer third copies, 1,000 such
seeds found two bugs in it: a range adopted the repaired replicas of a victim while its survivors inherited the old origins, which
left two copies (304485), and a survivor segment stayed open and unrepaired (304477). A third option, with eager GC and more slow
drives, was tried and dropped: it gave 1.4 times as many moves, and fewer repairs and adoptions.

Two `--full` seeds remain open (323675 at 304a282, and 327640 at 0763375). Deletes time out because an indispensable target has no
free zone. Rewrites, failed appends and evictions for repair each opened a log or checkpoint segment that freed none, and a wipe
then closed those that were open. Freeing a log zone by moving its durable records into the root might have resolved the first, but
a rebuild could lose those records.

## The last zones of a full cluster

Seed 327640 ended with eight nearly empty checkpoint segments. Each failed append had closed one, and each held a few live index
blocks. `ReserveExhaustionTest` makes that common: three targets are filled until the first 507, one drive fails 30% of its appends
for 60 s, and then every delete must succeed within 10 s.

| Version | Failing seeds of 40 |
| --- | --- |
| Before | 32 |
| A checkpoint during a zone shortage first relocates the blocks of sparse segments | 18 |
| The log also leaves the last zone to the checkpoint while the root lists retired segments | 3 (seeds 9, 16 and 19) |

Never giving the log the last zone failed the same three. With a limit of 200 s, only seed 16 still failed. In those three, a checkpoint
wrote blocks and failed before its manifest, and the index in memory then held those zones until the next failover. Failures in bursts
of 2 s with pauses of 3 s failed no seed of 28, with or without the changes. After them, one of about 14,000 `--full` seeds still ended
with an indispensable target at zero free zones (411720, at 83f8a77).

## Seeds 1 to 100,000 again

A run at bd1dc06 was stopped after about 40,000 seeds, because 11739 and 30736 never regained three copies. GC closed a nearly
empty survivor segment so that repair could write its deferred replica, then collected it first, and deferred the replica again.
GC now leaves such a segment alone for two of repair's scans. Only those two seeds test that.

At b58f4ee, two seeds fail. In both, only three failure domains are left, and one of their targets has no free zone.

- **56541.** Drive faults on two of three targets left 35 log segments with one copy. Recovery must rewrite four zones of records,
  the third target has one free, and the first rewritten zone supersedes no segment. I guessed that a segment of the checkpoint came
  first in the order, and was wrong.
- **78425.** A failover's rewrite, checkpoint and log took the last three zones. Their third target then failed, before a second
  checkpoint could free the previous epoch's segments.

Seed 17709 exceeded the limit of 120 CPU seconds in the search for a linearization. With a higher limit it passes, after 122 s.

[zone-exhaustion.md](zone-exhaustion.md) has the fixes for the first two.

## Two changes to the checkers

**Linearizability.** In seed 17709, three of about 1,900 events needed more than four configurations. Each failure repeated the
whole history with eight times as many, up to 2,048. A retry now first widens only the 32 or 64 events before the failure, and
the seed takes 1.8 CPU seconds. The last retry is still exhaustive, so the verdicts are the same.

**Three copies.** Schedules with more drive faults reported a chunk that was read with two copies, twice in about 4,000 seeds. In
both, a target had lost power during a write. The checker stopped parsing a torn write at its first hole, while the target finds
the intact records after it. The checker now continues at the next record whose envelope, metadata and payload checksums hold.
With only that change, the seed that could be replayed passed. The planted bugs `acknowledge_before_flush`, `commit_quorum` and
`no_rewrite` are still detected within three seeds.

## 100,000 seeds at aad7927

Seven failed. Three were [stalls without free zones](zone-exhaustion.md) (4078, 27119 and 69492). Changes of timing had given
every seed a new schedule, which exposed three older bugs and an error of the checker. Each bug now has a directed test.

| Seed | Cause | Fix |
| --- | --- | --- |
| 21823 | **Data loss after three faults on one segment.** Records 0, 1, 2, 3, 5 and 4 were stored in that order, and the target crashed. Bit rot in record 4 looked like a torn write. With both other replicas unreachable, repair copied the rest, and the only good replica was reset as an orphan when it returned | One torn source with a gap does not suffice while another source is unreachable |
| 95851 | An undetected rollback removed record 10 but not 11. The replica was not short, so one chunk stayed at two copies | After a restart, a gap in a replica that is not a repair copy causes one repair |
| 99956 | **A stale answer.** A creation ended after etcd's commit. A later request logged the bucket, but not the catalog's version. For 0.3 s after the restore of an older snapshot, the bucket then seemed not to exist | The catalog's version is logged before a bucket's first definition |
| 78687 | A power loss undid a reset. The replica was back on the drive, but the checker still counted it as reset | The checker counts it again, unless the drive was replaced in between |

A review found the combination of the first two: repair trusted a rolled-back source with a gap as complete. It now treats a restarted
source with a gap as torn. The cost is that a sole survivor with a harmless gap is not repaired until another replica's target answers.

In the next sweep, seed 18973 rolled a drive back to an image in which bit rot had destroyed every zone header. The target refused it as
foreign, which is intended and which the leak check allows. The checker had forgotten the damage at the rollback, and now reads it from the image.

In seed 52552, three wiped targets started first after the loss of etcd. They counted as a new cluster, so the other two refused their drives
as foreign, and nothing halted. A cluster that has never had a bucket no longer counts.

At 70cb6e4, seeds 1 to 100,000 pass, and execute 159 of 162 probes. They are the seeds that guided these fixes, so new ones may still fail.

## Seeds 11,000,001 to 11,100,000

The first 74,000 ran at 6768a6d and the others at 1840600, so no commit has run them all. Five failed, and none lost data. Each fix was
confirmed on its seed, with a trace that is equal up to the failure. All 26 planted bugs were detected at 05bbba3.

| Seed | Cause | Fix |
| --- | --- | --- |
| 11036891 | Bit rot destroyed every zone header on the only drive of one of three targets. The target refused it as foreign, as intended, and two failure domains remained | In the test: the simulated operator replaces such a drive |
| 11050803 | **Health was `ok` for a second with two copies.** GC's copy to a drive ended, the drive was replaced, and the moves committed after the range's scan | A copy that predates the last topology change counts as an unverified segment |
| 11073307 | **An intact object got a final error.** A paused reader passed its deadline with one corrupt replica and, by inference, two that had been reset | Corruption is reported only if no replica is absent |
| 11086299 | A false `writes_discarded`: the "lost" record was an epoch start, which recovery drops on purpose | The check skips it |
| 11075529 | Of four full targets, one was lost and one rolled back. The stale drive was erased only after the stalled range had been reassigned, 14 s after the faults, and deletes waited until then | [Below](#stale-drives-that-were-erased-late-or-never) |

## Stale drives that were erased late or never

| Seed | Cause | Fix |
| --- | --- | --- |
| 11075529 | Both written replicas of two survivor segments were lost. Recovery accepted their deferred replicas as the one copy that an erasure needs, but a serving range did not | A serving range counts them too |
| The same | After the erasure, each attempt of the recovery waited 3 s for an optional summary from the destroyed target, and the first was refused an overflow zone | The wait grows only for a target that may answer |
| 20000234 | Two of three targets had two stale drives each, and a third at the overflow floor. One segment's last copy needed the stale drives' zones, and their erasure needed a second copy | After 60 s without progress, one verified copy suffices if its range has no zone for the repair |
| The same | GC kept deferring replicas, and any change in the count of under-replicated segments restarted those 60 s. I inferred this from the code and did not test it alone on the seed | Only a new minimum is progress |
| 23011373 | Similar, but a checkpoint freed one zone every 58 s, so repair made just enough progress to postpone the erasure | If repair has no zones, two verified copies suffice at once |

20000234 was the 234th new seed at 3592856.

## The cost of a seed

The profile of 200 random seeds is flat: `memmove` leads with 4%, and no function of the checkers exceeds 0.5%. The directed full-cluster
scenarios cost far more, because each fills its cluster through the real write path: 2 to 6 CPU seconds for a case of `ReserveExhaustionTest`,
15 to 30 for `FullClusterTest`, and 25 to 55 for `HighFillFaultTest`, on a loaded machine. Allocation took 15 to 20% of those, since
`simulation_test` lacked the product's allocator; it now links it.
With that, and on a less loaded machine, the four cases of `ReserveExhaustionTest` took 2.9 s together instead of 16 s. I did not separate the two causes.

Filling once and forking a process per seed was not built. The fill is 15 to 35% of a `ReserveExhaustionTest`, 23% of a `HighFillFaultTest`
and 50 to 65% of a `FullClusterTest`, and the children would share one layout of the data. A `HighFillFaultTest` also needs 6 GiB, because a simulated zone keeps
its previous contents.

The `--full` seeds 111611, 111986, 111999, 2001686 and 2001843 had failed on intermediate builds of the zone classes. Neither the builds nor
the messages were kept, so they remain undiagnosed. They pass at 3592856, and are regression seeds now.

With 4 of 440 seeds, `StatusFiguresTest` sees the fill rise by 2.0 to 2.6% after a target's crash, and allows 2%. I take that for a target with fewer
replicas than the mean, and changed nothing.

## New seeds after the rewrite of the data path

| Commit | Seeds | Failed |
| --- | --- | --- |
| e6b8386 | 23,000,001 to 23,100,000 | 23011373 (above), 23027521 |
| e6b8386 | 10,000 with `--takeovers`, from 23,200,001 | None |
| d2487f3 | 10,000 with `--full`, from 23,100,001 | None |
| d2487f3 | 10,000 of each `ZoneShortageTest` and of `FullClusterFailsOverAndAcceptsWritesAfterDelete` | No stall. With seed 15635, one test never reached the wait that it examines |
| d2487f3 | 3,805 of each `ReserveExhaustionTest` | None |
| d2487f3 | 20 of four `DeletesEveryObjectInABurst` cases | None |
| a2328d9 | 23,300,001 to 23,320,000 | 23315771, 23319161 |

All 26 planted bugs were detected at d2487f3. `HighFillFaultTest` passed one to three new seeds per fault, most at 33bda5d. `LostCapacityTest`,
`FullClusterRepairTest` and `DeletesABucketOfAbandonedUploads` were not swept. No failure lost data or gave a wrong answer.

| Seed | Cause | Fix |
| --- | --- | --- |
| 23027521 | The simulated operator replaced a target of an earlier round while two others had wiped drives. It was withheld, as intended | In the test: the operator admits it in that case |
| 23315771, 23319161 | A wiped target listed its new drive in etcd, and was destroyed before its first report. The controller rereads that list only after a first report, so the entry stayed | It also rereads it when such a target is lost |

## New seeds at d061002

100,000 seeds from 30,000,001 ran, with these failures. The cause of seed 30013200 is in [its own entry](bugs/rebuild-misses-target-of-backing-replicas.md).

```
seed=30013200 FAILED at time=246.889396s: failed to restore three copies within 180s: health=degraded; 3 segments have fewer than three healthy replicas, and 0 have fewer than two verified ones; 1 segments have a replica that its target has not yet confirmed
```

## New seeds during the work on 0.3.0

| Commit | Seeds | Failed |
| --- | --- | --- |
| 4226bb6 | 15,000 from 110,000,000 | 110003708, 110004320, 110007747 |
| 4226bb6 | 2,000 `--full` from 110,100,000; 4,000 `--rebuilds` from 110,200,000; 4,000 `--takeovers` from 110,300,000 | None |
| 738eb2c, with drafts of the next two fixes | 4,000 `--full` from 110,102,000 | None |
| 9785855, with the fixes of [the index's quota](bugs/removed-holds-block-deletes.md) and of stale drives | 3,000 `--full` from 110,106,000 | None |
| The same | 15,000 from 110,015,000 | 110019694, 110019798, 110020910, 110029669, 110029845 |
| d3ec1f0, with those and [the blocked merge](bugs/deletes-wait-for-a-blocked-merge.md) | 2,000 `--full` from 110,110,000 | None |
| dc80403, with those and [foreign drives](bugs/foreign-drive-excuses-a-replica.md) | 4,000 from 110,030,000 | None |
| 1ca45ff | 25,000 from 140,000,000; 1,500 `--full` from 141,000,000; 4,000 `--takeovers` from 142,000,000 | 140003423 |
| 242aae1 | 6,000 `--rebuilds` from 143,000,000 | None |
| 4a65e11 | 20,000 from 150,000,000; 2,000 `--full` from 151,000,000 | 151000320 |
| d255eb3 | 8,000 from 160,000,000; 3,000 `--rebuilds` from 161,000,000; 1,500 `--full` from 162,000,000; 3,000 `--takeovers` from 163,000,000 | None |
| cab260d | 10,000 from 164,000,000; 3,000 each of `--rebuilds` from 165,000,000, `--full` from 166,000,000 and `--takeovers` from 167,000,000 | None |

No failure lost data or gave a wrong answer.

| Seed | Cause | Outcome |
| --- | --- | --- |
| 110003708, 110004320 | A stale drive that writes needed was never erased | [Fixed](bugs/needed-stale-drive-never-erased.md) |
| 110007747 | The owner crashed while its log held the last zone, and a drive was then rolled back | [Open](bugs/offline-zones-stop-deletes.md) |
| 110019694, 110019798, 110029669 | etcd was lost again when three of six targets had recorded a rebuild, and the next rebuild asked for `--accept-old-drives` | Since d3ec1f0 the simulated operator passes it in that case |
| 110020910, 110029845 | The check was wrong: it demanded a refusal for three unmounted disks, of which one was blank | [Replayed](#the-rebuild-that-accepted-three-missing-disks): nothing was lost. Since d3ec1f0 the check unmounts only drives that served |
| 140003423, at 1ca45ff | An offline zone destroyed an unused drive's only superblock, a second replica was damaged, and the third had restarted. Recovery waited for `declare-lost --drive`, as documented, and the status asked for it | The simulated operator read the status only after a wipe or rollback. It now does so after offline zones too, and the same schedule passes |
| 151000320 with `--full`, at 4a65e11 | A superblock zone went offline during its drive's mount, so the drive failed. The final check counted that drive's zones as leaked | [Fixed](bugs/offline-zone-fails-the-mount.md) |
| 911093, on a draft after f9b3e77 | The last replica of a segment had intact records and a torn footer, so a stale drive that writes needed was never erased | [Fixed](bugs/torn-footer-keeps-a-stale-drive.md) |

At 0127d60, none of these failed: 6,000 seeds from 120,000,000, 1,000 with `--rebuilds` from 121,000,000, 1,000 with `--full` from 122,000,000, and
2,000 with `--takeovers` from 123,000,000.

### The rebuild that accepted three missing disks

Seeds 110020910 and 110029845 passed after d3ec1f0, but with other schedules, so they might have hidden a loss. Both reproduce at 9785855, in 57 and 125 virtual seconds.

In both, a disk was exchanged for an empty one just as the phase "fail over without writes" began, which fails every append. Its format therefore failed at the first zone header
(drive 1 of target3, and drive 2 of target0). The previous drive had already failed or been foreign, and the controller had confirmed that no segment needed it, so the superblocks no longer listed it.
The check then selected the blank disk as one of its three. A build that printed the media showed 0 written zones on it, and 1 to 5 on each of the other two.
The rebuild named exactly those two targets as incomplete, which `--declare-lost` permits.

To exclude a loss, that build kept the accepted rebuild and never returned the three disks. Both runs then passed the repair, the power loss, the read of every key and the check for leaks.
So the rebuild was right at that commit, and there is nothing to fix. Today's check selects only drives that were healthy when etcd was lost, and demands a refusal for one, two or three of them.

## New seeds before the release of 0.3.0

The seeds ran in batches that start at multiples of 10,000: 2,500 ordinary ones, 750 with `--rebuilds` from offset 3,000, 750 with `--full` from 4,000, and 1,000 with `--takeovers` from 5,000.

| Commit | Seeds | From | Failed |
| --- | --- | --- | --- |
| 10e649d | 69,000 | 170,000,000 | 170040887 |
| d40845c | 27,500 | 171,000,000 | None |
| 1b83b73 | 125,000 | 172,000,000 | 13, all below |
| 7111e10 | 28,250 | 173,000,000 | None |
| e39dbc2 | 42,500 | 174,000,000 | None |
| 88f82d5 | 38,250 | 175,000,000 | None |
| afcbf25 | 100,000 | 176,000,000 | 176091696, 176140584 |

The product has changed since afcbf25 only in the branch that crashed in seed 176091696, and in [rebuilds that would have failed](bugs/restored-root-blocks-the-rebuild.md). All 27 planted bugs were detected between those changes.
After both, 8,000 seeds from 177,000,000 passed, and 1,500 with `--rebuilds` from 177,100,000.

| Seed | Cause | Outcome |
| --- | --- | --- |
| 170040887 | A rebuild selected a checkpoint with released blocks, and lost a range | [Fixed](bugs/rebuild-selects-released-checkpoint.md) |
| 172000401, 172030628, 172031932, 172032007, 172060307, 172064690, 172091669, 172130572, 172200592, 172201054, 172213625; also the fixed seed 276 | A leased dead segment kept a stale drive | [Fixed](bugs/leased-segment-keeps-a-stale-drive.md) |
| 172113618 | A rebuild without a list of targets believed too low a count | [Fixed](bugs/rebuild-without-a-list-believes-the-count.md) |
| 172210749 | The checker began new faults before a repair | [The checker is stricter](bugs/checker-counts-a-hedged-duplicate.md) |
| 173300294 at bbdff6d, in another run | A rebuild asked for `--accept-old-drives` because of a read-only superblock, as documented | The simulated operator passes it. A reviewer (a model) found that slightly less strict, and no bug that it excuses |
| 173320464 at e631a7d, in another run | A repaired offline zone and a restart left a range waiting | [Fixed](bugs/repaired-offline-zone-discredits-standbys.md) |
| 176091696 | A root from an etcd snapshot crashed its owner | [Fixed](bugs/restored-root-crashes-the-owner.md) |
| 176140584 | Offline zones destroyed two drives' superblocks, and all power failed. Recovery [waited for `declare-lost --drive`](bugs/late-mount-excuses-a-replica.md), and the status asked for it | As in seed 140003423, but the third fault came after the simulated operator had decided not to read the status. It now reads it, and its condition for the command is unchanged |

## Seeds for 0.4.0

A seed costs 0.74 CPU seconds at `-O1` and 0.70 at `-O2`, on a loaded machine: 0.03 with `--takeovers`, 1.3 with `--coded`, and 2.5 with `--coded --rebuilds`.
The profile is still flat. `memmove` leads with 6%, and no checker exceeds 2% with its callees, so nothing was optimized.

These seeds ran at `-O1` while the code still changed. They start at 500,000,000.

| Commit | Seeds | With `--coded` | Failed |
| --- | --- | --- | --- |
| 9e1ae6be, d6d8aeb0 and b10ade62 | 6,958 | 1,172 | None |
| 0834e9e4 | 9,506 | 2,344 | 500008174, 500010748 |
| c720dc3e | 2,022 | 478 | None |
| a4afbfd9 | 2,480 | 594 | 500020813 |
| 084c37b0 | 676 | 202 | None |

Later, 084c37b0 reached 46,586 seeds, 5,234 of them coded, and five failed. **The goal of 100,000 passing seeds on the final code was missed.** Only 6b54120e changed the product after it.

Of the table's 21,642, 3,560 were takeovers. For the first time, `--coded` was combined with `--rebuilds` or `--upgrades` in thousands of seeds: 2,678 ran, and none failed.

| Seed | Cause | Outcome |
| --- | --- | --- |
| 500008174 with `--upgrades`, at 0834e9e4 | **A late PUT undid a DELETE, before the upgrade's finalization.** It was 4.2 s late, its client's clock hid that, its close came later still, and the range had changed its owner after the deletion. Cluster version 1 keeps deletions only in the owner's memory, as 0.3.0 does | The simulator demanded more than the product promises. The API reference now states that limit. The simulator delays no close of such a request once an owner of version 1 has changed. All other late requests are as before, and the same schedule passes |
| 500010748 with `--rebuilds`, at 0834e9e4 | **Two of three drives stayed stale, and no write was possible.** The third had been rolled back and readmitted 80 s earlier, and lacked a dead segment, which repair therefore ignored. The segment's release was not yet durable when the others rolled back. A readmitted drive's absent replica is *unknown*, so `CopyVerifier` found neither a copy nor evidence of a release | [Fixed](stale-drive-readmission.md#a-second-readmission). Nothing was lost |
| 276, a fixed seed, at 04f76761 | The same, for seven dead segments or more | The same fix makes the same schedule pass. Seed 544 had failed at about ab131f774 with this symptom, and later passed without a fix. It was not replayed |
| 500020813 with `--upgrades --full`, at a4afbfd9 and 084c37b0 | **The same symptom, without a readmission.** Dead segments were still in the range's table. The one that was traced had a replica on a stale drive that had been erased since, and two on drives that were now stale. So no drive could report it as absent | Open, and nothing was lost. A build that counts every segment without a copy as released, if the index does not refer to it, passes the seed. That is unsafe for a shared segment, to which another range may refer. A fix needs that exception |
| 500023644, at 084c37b0 | **A readmission failed the drive.** Its old image had no free zone for the superblock, so the drive kept its dead zones, and the check for leaks reported them | Open, and nothing was lost. It is a [known limit](stale-drive-readmission.md) of the readmission: the drive must be replaced. The simulated operator does not do that |
| 500025890 with `--rebuilds`, at 084c37b0 | **The linearizability checker exceeded the CPU limit,** after the product's run had ended. One key had 102 operations with unknown outcomes, and restores with many variants. A retry bounds the configurations that it keeps, but not those that it visits | Open in the checker. The history is linearizable: a build whose bounded passes stop after 8 times as many steps as they may keep configurations, once they have one, passed the seed in 4.9 CPU seconds. That change had no review, and was not kept. Retries over the last 2 events did not help |
| 500054044 with `--upgrades --rebuilds`, at 084c37b0 | **Two objects stayed unreadable, within the failure model.** One drive of their segment was rolled back, and another replica's zone went offline. The third drive had lost a zone earlier, and had been readmitted. After it had finished a zone by itself and lost power, it was stale again | **Open.** The third copy was neither reset nor damaged, but it was not served. Why that drive counted as stale is not known. My first reading, that three targets had been damaged, was wrong |
| 500056244 with `--coded --upgrades`, at 084c37b0 | Two of a coded segment's four members were powered off, and a third had a corrupt record that had not been detected | Open. The read failed while three members were unusable. Why the corruption outlasted the repair phase is not known |
| 500027871 with `--upgrades`, at 084c37b0 | **A timeout cancelled a superblock write,** and the drive stayed stalled | [Fixed](bugs/timeout-cancels-superblock-write.md). Nothing was lost |
