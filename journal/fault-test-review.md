# Review of changes to the fault tests

A failing fault test may be changed only if the test is wrong, and its replacement must be as strict. This review, made
independently of the changes, covers the history of `tests/simulation` and `tests/fault` up to e25b310, and the changes that
[simulation.md](simulation.md) and [fault-tests.md](fault-tests.md) describe. Where a seed count is given, the change was
reverted and those seeds were run. The other verdicts come from reading the code.

## Too lenient, and tightened

| Change | Finding | Now |
| --- | --- | --- |
| After a target is lost, delete down to 1/16 of the capacity instead of 1/5 | It hid a bug: 1 of 4,000 seeds (2827) never repaired a cluster that was 23% full. Idle GC settled at the throttle watermark, and repair needed one zone more | Reverted. Repair takes that zone after 5 s |
| Replace a lost target whenever a second target was damaged | No run then combined a permanent loss with other damage, although only 2 of 1,500 seeds need the replacement | It is replaced only after recovery has waited for 7 s |
| The leak check skips failed drives | Every injected drive failure ends with a restart, so a drive that is still failed is a bug. Two such bugs were fixed later | Reverted |
| A stale drive whose superblock was damaged may be erased | Right, but every wipe or rollback set the same flag for the rest of the run, and so excused later resets | Replacing the content clears the flag |
| The overwrite scenario at 85% writes 15% of the capacity instead of 30% | Not recorded in the journal, and not needed: no PUT of the 30% is refused | Reverted |

## Less strict, because of a limit of the product

| Change | Finding |
| --- | --- |
| That scenario allows 20% of GC's bytes to cross the network instead of 10% | Not recorded in the journal. The share was 16%, so it hid a missed target. d02ae39 restored the limit |
| The test of a lost domain at 85% writes a tenth of the data instead of half | The test was right: ingest stopped. d02ae39 changed the product, and the test is no longer an expected failure. It still writes only a tenth; the simulated scenario writes 30% of the capacity |
| A reset may leave two copies of a chunk that GC moved while a target was lost | If that target returns, its intact copy is reset before repair has made a third. The checker also believes the log's record of such a move, even after repair |
| Gateway faults at 85% use a closed loop instead of 200 appends/s | A rate above the machine's capacity was wrong. But a closed loop builds no backlog, so it cannot show the known waits beyond 10 s |
| Recovery waits with one torn replica, one wiped and one on a lost target | Waiting is right: the tear could be bit rot, and the silence a partition. But two failures and a power loss then need an operator, which docs/promises.md now states |
| At most four zones go offline per run | Without the bound, none of 1,500 seeds failed for that reason. The failure that prompted it is real but rare: a full cluster that loses a reserve refuses deletes. Now in docs/promises.md |
| A snapshot is retaken after each rebuild; no bucket changes run while etcd is lost | Both avoid real limits, which [etcd-rebuild.md](etcd-rebuild.md#what-remains) and the runbook state |

## The test was wrong, or the change loses nothing

| Change | Reason |
| --- | --- |
| A conditional DELETE of a missing key succeeds | The model follows the documented behaviour. Amazon S3 documents 404 when a concurrent delete wins |
| Bounded searches precede the exact linearizability search | Any linearization that they find is valid, and only the exact search reports a violation |
| At most three pending writes per key, and 12 in all | Less concurrency, but the planted `unlock_before_commit` is still detected |
| Uploads are aborted before writes must resume | Their parts are live data |
| Index blocks hold at least eight keys | No configuration file can set the smaller size |
| Two more targets stop only with five healthy domains, and after heartbeats and a scrub | Otherwise three failures overlap. Clusters with exactly five domains are now covered too |
| Records that may be dead need three copies only during the first 90 s of the wait | Enforced, it fails 2 of 4,000 seeds. The checker cannot tell whether those records are live, and neither did this review. Live chunks are always enforced |
| The run waits 20 s before it replaces etcd | A TCP request of a stopped process cannot reach a later one |
| The run undrains after restoring a snapshot; a foreign drive is not rolled back | The schedule had undone the operator's action |
| The run waits until no root lists a damaged replica | Seed 503 stopped two targets 2 s after a scrub had found bit rot in the third replica: three failures |
| Objects are read again before the deletes that make space for repair | The limit on the kept bytes is unchanged |
| Zones on a foreign drive count as no copy | Stricter |
| Bucket requests were disabled after a restore | It hid a bug, and was reverted with the fix in 493238b |

## Changed by this review

In seed 548, GC moved a chunk from two intact copies to two others. The checker counts the destroyed third copy, but that
one shared a failure domain with a new copy, so the reset was reported. Two copies now suffice if GC omitted a replica and a
fault had damaged one of the victim's. A second author read the change and accepted it. It is slightly wider than needed,
because the damage need not be in the chunk that is checked.

`regression_seeds.txt` is weaker than it looks: a change to the code changes a seed's schedule. Seed 2827 passed a few
commits later without its fix, so the fix was verified at the commit where it failed.

## A wrong answer found by the reruns

Seed 2697 was not linearizable. A client began a multipart upload, and the bucket was deleted and recreated in a range with
lower LSNs. Another client's upload of the same key got the same id, and the first client completed it with its own parts.
ETags of appended objects could repeat in the same way. 20762d9 fixes both, by an offset from the bucket id.

## The TLS handshake test

It accepted a closed connection but not a reset one, and a close with an unread ClientHello is a reset. It now accepts both. A second
author confirmed that the test was wrong, and asked for a final GET from the owner, which it now has.

## Second review: cc7d890 to 25f0d5c

### Weaker

| Change | Finding | Now |
| --- | --- | --- |
| The gateways got a chunk cache (7a02652), and `tests/fault` did not change | The read-back after the loss of two more targets came partly from memory: about 4 MB of 50 in one run. The simulator was not affected, because it restarts the gateways first | The drive and process fault tests disable the cache, and the local audit restarts the gateways |
| The test of abandoned uploads uses keys in write order, to be shorter (b9e1db1), and then smaller zones (8eb2c9b) | Each change alone passes. With the original keys and the smaller zones, the last 20 MB of free zones are gone within 5 s of DeleteBucket, and the ranges are still stalled 240 s later | 05fefc1 restores the keys, after fixes to the product |
| Other faults stop before the failovers without writes, which three in ten rebuilds have instead of four (c007b97) | The phase was 11 minutes old. With both reverted, 1 of 800 `--rebuilds` seeds failed, for an unrelated bug that 5393efb fixed | Kept. It avoids a limit that [etcd-rebuild.md](etcd-rebuild.md#what-remains) states |
| `ScaleTest` sent a peer's report before its 500 ms check of a killed gateway (e40a74f) | This review missed it. Without the report, the check failed | The original check is restored, after [a fix to the product](wait-tails-and-false-failovers.md) |

### Stricter

| Change | Finding |
| --- | --- |
| The reset check had come to exempt a whole victim from the third copy | Never reviewed, and weaker. b63d819 removes every two-copy exemption, including that for seed 548 above |
| The lost-domain tests had come to drain the lost target | Never reviewed, and weaker, because that needs an operator. b63d819 removes all three drains. The scenario overwrites 40% of the capacity instead of 30% |
| The returning domain misses 30% instead of 5%, and repair has 30 s instead of 120 s | The status is read after 0.5 s instead of 2 s, but that only shows that there was something to repair |
| The scenarios at high fill also wait for three copies | Four faults are new. The limit, the fill and the default seed of the others are unchanged |
| Random runs send bucket requests until etcd is lost | This ends an exception of the first review |

### As strict

| Change | Reason |
| --- | --- |
| The rewrite scenario damages the two targets with the most segments | More damage, and it still requires the probe of a partial rewrite |
| The durability checker parses several appends in one write | It follows the format. A record that it missed would count as a missing copy |
| Two new rebuild scenarios gained a wait and an object | They now reach the loss that they test |
| The scenarios with silent targets have a grace period of 15 s instead of 20 s | The targets count as lost within their 30 s either way |
| Sanitizer builds skip the scenarios with 1,000 nodes or 50,000 objects | Those are new, and run in the release build |
| The audit's model remembers the ETag of a repeated append that ends inside a write (2034814) | It had rejected two correct ranged reads that were conditional on such an ETag. It now also rejects two ETags for one prefix. A second author accepted this and the change for the cache |
| `ReserveExhaustionTest` and `SmallZoneFullClusterTest` are new | Both keep the 10 s limit. The second runs three seeds, and [a known failing seed](full-cluster-deletes.md) is not among them |

### A new test that asserted a regression

`SilentTargetsTest` expected a restarted cluster to wait until an operator drains one of three silent targets. On real processes,
three targets that were lost and repaired one at a time therefore kept every range from serving after a later power loss.
8d33507 exempts repaired targets, and the same sequence then passed.

## Third review: 666a3f3 to aad7927

`tests/audit` and `bench/failover.py` did not change. Nothing had to be reverted.

### Weaker

| Change | Finding | Now |
| --- | --- | --- |
| `ScaleTest` reported the killed gateway through a peer before its 500 ms check (e40a74f) | Never reviewed, and weaker: an idle cluster has no such report | b03f778 changed the product and restored the original lines. A new test repeats the check with 12 kills |
| A random run recovers before it loses etcd, if a replaced drive held the last copy of an inline record (cbf56dd) | Reverted, seed 50621 fails: a change of tags that reads had observed is undone after two wiped drives and the loss of etcd. None of 2,000 other `--rebuilds` seeds meets the condition | Kept. That is outside the failure model, and the manual already stated the limit. The seed passes only because its schedule changed |

### As strict, or stricter

| Change | Reason |
| --- | --- |
| The durability checker counts intact records after a hole in a torn write | The checker was wrong. `ZoneScanner` continues at the same magic number and verifies the same checksums, so the target serves those records |
| The linearizability search first widens only the events before a failure | Every order that it finds is valid, and a violation still needs the exhaustive search |
| A PUT in `HighFillFaultTest` ends at a 507 instead of being repeated | Any 507 fails that test. In the new `LostCapacityTest`, however, 10 s bounds the wait for an answer, which may be 507 |
| `ReserveExhaustionTest` has a fixture | Seed 7, its steps and the limit remain. Ten seeds and two scenarios are new. [A known failing seed](zone-exhaustion.md#still-open), 49, is not among them |
| `SmallZoneFullClusterTest` also runs seed 20 | This ends the exception noted in the second review |
| `TargetFailureWaitTest`, the rewrite scenario and `test_full_storage.py` share code with new tests | The seeds, faults and limits are unchanged |
| The simulated network can limit bandwidth | It is unlimited by default |
| The health stays `ok` for 3 s of a planned range change | Tests that wait for `ok` may continue that much earlier, but not after a failover or a change of topology |

### Benchmarks

| Change | Finding |
| --- | --- |
| File drives are also compared with fio sending the targets' own requests | That explains the gap and cannot close it, because the store chooses those requests. The 70% goal keeps its sequential reference |
| The reference for 15,000 connections is measured after the first range splits | Stricter: the splits had raised the reference's p99 |
| The load generator prefaults its receive buffers | It removes stalls of the client, so tail latencies are comparable only with the same generator |

### Bugs in the handling of the last zones

In 300 seeds with `--full --rebuilds`, an idle log segment was returned once, and recovery never rewrote a whole segment. Two temporary
schedules therefore left one to five free zones, waited for one of the new steps, and then crashed or paused the owner, or lost
etcd. Each bug has a test in `zone_shortage_test.cc` that fails without its fix.

| Bug | Found by | Fix |
| --- | --- | --- |
| A discarded manifest had several copies after failed appends. The rebuild rejected the last one, selected it again because of another, and refused for good | 1 of 1,000 runs. After the fix, 0 of 3,900, which also had network faults and PUTs | 3ff934b |
| Recovery kept copies that filled the last zones and emptied no segment, because superseded standbys counted as progress. The range did not serve until capacity was added | 110 of 114 runs with one free zone, and 23 of 124 with two. After the fix, 0 of 247 | e43cb7e |
| A log that waited for a checkpoint sent no barrier rounds, so reads failed while etcd had no quorum | Reading | e63dcaf |

Reading and those schedules both missed a fourth, which `--rebuilds` seed 7635 [found](zone-exhaustion.md#tried-and-removed).

Two findings come only from reading, and are unchanged:

- After a failover during a shortage, deletes can wait for the first checkpoint, and so for the whole index to load.
- If one reset of a discarded checkpoint is lost, a rebuild can select it. Its index blocks then have one copy until repair.

## Fourth review: 6f313d6 to 01c0e79

Every change is as strict as before. No limit, timing, workload or seed changed. The verdicts come from reading the code; the
planted bugs were not rerun.

| Change | Reason |
| --- | --- |
| The durability checker counts a replica whose reset a power loss has undone (a3195e1) | The checker was wrong: the simulated drive restores all writes of that zone. The replica counts only once its header is parsed again on the same drive, and its next reset is checked again. A rollback or wipe clears `reset_replica_ids`, so an old image cannot clear `is_reset`. Like any other orphan, the replica counts although no segment table may list it. Three failure domains are still required at each acknowledgement, at each reset and at the end |
| `SnapshotThatLacksOnlyABucketHaltsTheCluster` shares `restore_entries` with a new test | Its steps, the 5 s and its assertions are unchanged |
| `LongBacklogIsNoSpaceOnlyIfGarbageIsScarce` has one more assertion | That write records a new arrival time, so the last assertion still tests its expiry |
| `regression_seeds.txt` | All seven failed seeds were added, and none was removed |

## Fifth review: lost zone headers in a restored image

The checker was wrong in seed 18973: a rollback restored an image taken after bit rot, and refusing it as foreign is documented. The change is slightly less strict, by reading:
an image with a torn or unflushed first format also sets `has_damaged_superblock`, without injected damage. Until the next replacement, that would excuse a wrong foreign
state in the leak check, or a wrong stale state in the reset check. It is as strict once it also requires that the flag was set when the image was taken.

The flag is not saved with the snapshot, as that review proposed. It instead needs earlier injected damage to the same drive, and at least two
written zones, which an interrupted format cannot leave. That variant was not reviewed again.

## Sixth review: 8ceac3d to 05bbba3

Model-reviewed, by a model that wrote none of these changes. The verdicts come from reading the diffs; the planted bugs were not rerun.

### Weaker

| Change | Finding | Now |
| --- | --- | --- |
| The simulated operator ended any wait whose status named the lost target | A regression in which one destroyed target needs an operator would have passed | That is a violation unless another target has restarted or is damaged |
| The replacement test lost two targets of one domain instead of two domains (36be335) | A failing test's workload was changed | Both cases run. With two domains it expects fewer than 24 writes only if single-copy repair, which now outranks ingest, needs the zones, and then checks that repair |
| The bound on the triples of 320 targets followed the product's layer count instead of being 3,600 (2f0b037) | Undeclared, and it could no longer fail for more layers | A literal 17,500. [placement.md](placement.md) has the trade-off: three lost targets hit a triple five times as often |
| Bit rot reaches two targets only in runs whose grace period exceeds every outage | A limit of the [witness rule](witness-rule.md): a third target that is absent for longer counts as a failure | Kept. Undetected rollbacks now combine with all other faults |
| Small clusters of real processes get fewer ranges | A side effect of the zone reserves | Kept. The simulator keeps its many ranges, and the rebuild test has smaller zones |

### The specification changed, or the test was wrong

| Change | Reason |
| --- | --- |
| One restarted replica is no witness; three silent targets need `declare-lost` | The old expectations lost data. The tests expect the wait, and then service |
| The models have legal holds, empty final appends, and final retries that close a trip | New behaviour. A held object must refuse PUT and DELETE |
| Two unit tests of the zone reserve are replaced, and three scenarios build their state differently | Their rules are gone. The scenarios keep their assertions |
| A round of faults waits until drive replacements have settled (dfd4142) | Empty drives in a third domain need `admit`. The wait itself has a limit |
| The operator admits withheld drives after a restore of etcd (aa30d17), and ends drains again after an outage (eb230ff) | The schedule had undone or dropped the operator's state. Withheld drives are admitted in no other round |
| The operator replaces a drive without any zone header (05bbba3) | The test was wrong: a target must not erase what it cannot identify. It applies only to a damaged target, and the test decodes the headers itself, so a wrong `foreign` state still fails. With only three targets, reads of a recovering range wait for that operator too |
| `RestoredSnapshotServesNoOldObject` waits 1 s before its snapshot | Another check halted the cluster before the one under test |
| A failover test counts opened ranges instead of roots; the production restart test reads from the start of the fault | The limits are unchanged |
| The 15,000-connection test signs each batch; the fill tests of the load generator have their own cluster | The assertions are unchanged |

### As strict, or stricter

| Change | Finding |
| --- | --- |
| All three checkers bound late mutations | Stricter. The simulator drops the bound for bucket requests, and for a whole run if a gateway's clock ever stopped |
| A simulated client's timeout no longer cancels its mutation, and 40% of the calls have short timeouts | The cancellation had hidden late execution. The real server cancels a running handler only at shutdown |
| The simulated transport drops seven in eight expired requests | Undeclared. The real one drops them all |
| Random runs have outages with staggered boots, slow starts, stale etcd reads, and checkers of health and zone floors | Stricter. The exemption for records that were only in a root is gone |
| The takeover's intact replicas answer after up to 2 minutes; `ReserveExhaustionTest` has five more seeds, including 49 | Stricter |
| The power loss test replaces `IoRing` | The same tearing, plus interruptions and short reads |
| `RepairStarvationTest` scales its timeout, and corrupts its sample after the drain has begun (8a8c53b) | It had stopped reaching a failed repair, which this review missed. It now asserts one |
| Six planted bugs follow moved code | Their expected violations are unchanged |

## Seventh review: 3592856 to 724f9ff

Model-reviewed from the diffs, by a model that wrote none of these changes. `tests/fault` did not change, and no limit, checker or default seed
was relaxed. Nothing had to be reverted.

### The specification changed, or the test was wrong

| Change | Reason |
| --- | --- |
| The simulated operator admits a target that it replaced while two others were damaged (4f1a567) | The test was wrong: the manual requires `admit` for empty drives in a third domain. It follows the reads with their 10 s limit. It is slightly wider than needed, because any damage counts, not only a wipe |
| `ClockSkewTest` is replaced | The old test accepted an early expiry if the owner's and the controller's clocks were both ahead. The new cases forbid that, and backdated writes |
| `KeepsDestinationThatTheTableListsAsEmpty` builds its state from three batches | Evacuations no longer share an output. The assertions are unchanged, and its author reports that it fails without the guard |
| `IdleOutputTest` and the unit tests of the evacuation pacer and the output limit are deleted | Their code is gone |
| The unit tests of the write throttle expect a new curve; a repeated `ReserveZone` succeeds on a full target | They follow the product, and are not fault tests |

### As strict, or stricter

| Change | Finding |
| --- | --- |
| The expected failure of seed 11075529 is a regression seed | Stricter. Takeover seed 612 moved there with its option |
| The simulated network, the memory network and the workload use the new RPC and write interfaces | The same faults, timeouts and share of dropped expired requests |
| Scenarios accept other seeds | The default is still 7 |
| Fake gateways report an unknown utilization by default | It differs from the old default only during a space backlog, which no earlier test reported |
| Twenty planted bugs follow moved code | Their expected violations are unchanged. [simulation.md](simulation.md) reports all 26 as detected at d2487f3 |

## Eighth review: d5c2c6e6 to b75052ce

By an independent tester (a model) that wrote none of these changes. The verdicts come from the diffs, unless a run is named. No limit or default seed was relaxed.

### Weaker, and restored

| Change | Finding | Now |
| --- | --- | --- |
| `commit_quorum` and `barrier_quorum` became insertions at a line number | The source had moved by 20 lines, so they landed outside any function, and the first was seen not to compile. `run.py --check` still passed | They and `relay_acknowledges_alone` replace a line, and `run.py` refuses a pure insertion. Seeds 2, 40 and 1 detect them. The other planted bugs were not rerun |
| `KeepsStaleDriveThatBlocksPlacementWhileASegmentHasNoVerifiedCopy` became a test of the logs alone | It hid [a loss of data](stale-drive-readmission.md#bugs) | Fixed, with `ThreeOldCopiesTest` |
| `expect_trip_on_drive` compared only the first write of each zone, and passed without any zone | That write is the header | It compares every write, and needs a zone |
| `RequestedScrubTest` was deleted | It was the only test of a zone with another zone's header, which the periodic scrubber also checks | `ScrubberFindsTheHeaderOfAnotherZone` |
| `OwnerNoticesItsIsolationWhileAWriteAwaitsTheTime` runs only at version 1 | At version 2 that PUT succeeds, because the owner has logged it before it notices the isolation. Nothing tested that | `WriteThatAnIsolatedOwnerHasLoggedDoesNotUndoALaterOne`. The 503 that docs/promises.md describes does not apply to such a write |

### Weaker, and unchanged

| Change | Finding |
| --- | --- |
| `UndecidedDeleteTest` accepts an object that remains and is unreadable | The product is weaker, after faults of three drives |
| `UndiscoveredDamageTest`, `DamagedBackingReplicaDoesNotPermitErasure` and `TornFooterTest` forbid an erasure, instead of requiring a stale drive | Their images lack the trip, so they cannot notice a reset of single zones. Only the tests with `expect_trip_on_drive` can |
| The fixtures of `tests/fault` use relayed replication | Direct replication, the default on loopback, keeps two process fault tests and the local audit. The drive and partition tests no longer have it |
| The simulator draws either kind of replication | Direct has a third of the random seeds and half of the takeover seeds. Both kinds get the same faults |
| `SuspendedOwnerTest` writes a new key, where it replaced the trip | It gains both cluster versions, but no case overwrites an object |
| `SenderThatCannotConfirmTheTimeBecomesUnready` runs only at version 1 | Version 2 sends no query before a write |
| A simulated PUT of 2 MiB or more is a PUT to a new key, and a copy | A plain large PUT seldom races with other writes of its key |
| The request fuzzer accepts `ErrorResponse` | For any request, not only those to STS |

### As strict, or stricter

| Change | Reason |
| --- | --- |
| `ControllerFixture` counts only calls between processes | The limits are on the network's traffic, and are unchanged. One run had 626 calls/s of the permitted 650 |
| The `CpuThrottle` test expects a wait of 10 ms instead of 20 ms | Two steps now run at once. A third would fail the test, and it also checks the thread |
| The write queue and throttle tests share a fixture | The assertions remain. The bound on waiting payloads is checked with 3,840 senders instead of three |
| The other five replaced cases of `MembershipTest` | They follow the new policy with the same timeouts, and forbid any erasure |
| `CopyVerifierTest` and `CodedCopyVerifierTest` are deleted | Their code is gone |
| Three expected failures became tests: two of stale drives, one of a download | Stricter |
| The takeover schedules cut the relay's links too, and use larger chunks | Otherwise they would not reach their states |
| `FaultsWhileTheLogHoldsTheLastZoneStopDeletes` restarts its target first | It still asserts that the log holds the last zone |
| `run_cluster` sets zones of 4 MiB; the coded fixture moved, and sets `min_conversion_age` | Both keep the earlier behaviour after a change of defaults |

## The weaker tests of the eighth review

By an independent tester (a model) that wrote none of the changes above. The changes in this section are its own. The ninth review checked them.

| Test | Now |
| --- | --- |
| `UndecidedDeleteTest` | It requires 404 again. The product was [fixed](stale-drive-readmission.md#the-evidence-returns) |
| The tests that only forbade an erasure | `UndetectedRollbackTest` requires a stale drive again. `UndiscoveredDamageTest` and `TornFooterTest` do so at cluster version 1. `DeadZoneTest` notices the reset of a single zone |
| `CopyVerifierTest`, `CodedCopyVerifierTest`, `RequestedScrubTest` and six cases of `MembershipTest` | Restored unchanged with their code. The six run at version 1, as `EarlyErasureTest` |
| `tests/fault` had only relayed replication | Six more cases are direct: wiped, rolled-back and corrupted drives, an isolated gateway, isolated targets, and a link that drops large packets |
| `SuspendedOwnerTest` overwrote no object | `OverwriteDoesNotExpireEarly` does. It passed at once |
| A simulated large PUT was always a copy | Half are plain PUTs |
| The request fuzzer accepted `ErrorResponse` anywhere | Only for the path `/`, or an absolute URL |
| `SenderThatCannotConfirmTheTimeBecomesUnready`; the share of direct replication in the simulator | Unchanged, for the reasons above |

### Two tests that depended on the seed

**`FaultsWhileTheLogHoldsTheLastZoneStopDeletes`** failed for 8 of 32 seeds, and the test was wrong. The known bug occurred in all 32. In those eight, the delete was in the owner's log already, where it cannot be refused, so the client got
a timeout instead of the expected reason. The test then requires that reason in the status. All 32 pass.

**`ControlPlaneTest.BoundsPacketRateAndFailsOverPromptly`** had a literal seed, and fails for 6 of 12 others. The test is right, and is unchanged apart from accepting a seed. In the two traces that were read, the cause is its start, and not its four failovers:
1,000 nodes register at once, and their retries saturate the controller's 4,000 packets per second.

| Seed | Effect |
| --- | --- |
| 10 | The first owner is declared down after 3 s. Its range is reassigned four more times, every 0.8 s, because the requests to open it wait behind that backlog. The test counts 10 failovers instead of 4 |
| 20 | About 1,400 registrations time out, the last node is up after 40 s, and the health is not `ok` in time |

It is not fixed. At f6eeb5229, five of the same 12 seeds count too many failovers, and all 12 become healthy.

## Ninth review: the section above, and the write queue

By an independent tester (a model) that wrote none of these changes. The verdicts come from the diffs, unless a run is named.

| Change | Verdict |
| --- | --- |
| `UndecidedDeleteTest`, `UndetectedRollbackTest` | Stricter. Both depended on the seed: of seeds 1 to 12, four fail in the set-up of the first, and five or six fail `AbsentReplicaOfALiveSegmentDoesNotPermitErasure` |
| `UndiscoveredDamageTest`, `TornFooterTest` | As strict as originally at cluster version 1. At version 2 they still only forbid an erasure |
| `DeadZoneTest` | New. At version 2 it is an expected failure, which the known issues list |
| The restored verifier, scrub and erasure tests | As strict. The first three are identical to the deleted ones |
| The six direct cases, `OverwriteDoesNotExpireEarly`, plain large PUTs, and the seed of `ControlPlaneTest` | They only add cases. The partition's new rules select the same connections |
| The request fuzzer | Stricter. It still accepts `ErrorResponse` for an absolute URL that names a bucket |
| `FaultsWhileTheLogHoldsTheLastZoneStopDeletes` | Slightly weaker: either reason now passes, where the error's text had selected one. It still requires the failed delete |
| `DriveReadmissionTest` got a restart grace period of 10 minutes, which was not listed | Weaker timing for the existing cases, and restored. A run showed that only `OldCopiesBeforeTheLogTest` needs it |
| The takeover schedule that restarts a witness, which was not listed | Half of its seeds now roll the witness back instead of cutting its power |
| `FewZonesKnownIssueTest` became `few_zones_test.cc` | The old test demanded 80% of 48 zones, which no release promised, and the new ones are strict. But the promise is weaker: 85% now needs 256 zones instead of 150. The changelog now says so |
| `credit_test.cc` became `send_window_test.cc` and `window_sizer_test.cc` | The same rates and limits. The case of occasional senders left with the credits |
| `RateGrowsWithTheAgeOfALongBacklog` uses one key per measurement | As strict: the assertions are unchanged |

## Tenth review: two set-ups, the balancer and idle trips

By an independent tester (a model) that wrote none of these changes. The first two rows ran seeds 1 to 12 before and after the change. The other verdicts come from the diffs.

| Change | Verdict |
| --- | --- |
| `RecoveryRewritesMoreSegmentsThanAreFree` appends 250 chunks instead of 285 | As strict: it still requires a partial rewrite and the whole trip. All 12 seeds pass, instead of 10 |
| `AbsentReplicaOfALiveSegmentDoesNotPermitErasure` waits 500 ms after a restart | The assertions are as strict, but it reaches another state. Traces show that GC now moves the trip during that wait, to three ordinary replicas. Before, it did so while a target was down, and deferred that replica. **It still depends on the seed:** with 3, 5 and 6 the trip moves to the fourth target, and the new check of the premise fails. That is 6 of 48 cases, instead of 18 |
| `AbsentDeferredReplicaDoesNotPermitErasure`, added after this verdict | It restores the earlier set-up, so the two together are as strict. If the trip is on the fourth target, it only requires the whole trip, and nothing fails if every seed takes that branch |
| `MovesLoadAwayFromBackloggedOwnersUnlessMostAre` | As strict. Only the form of its input changed |
| `SlowThreadDoesNotMakeTheOthersOfItsGatewayLookStarved` | Weaker. The thread is slower (50 ms instead of 20), and its gateway keeps at least one range instead of exactly one. Its sibling is no longer reported as late, which was the test's subject, because that report is gone |
| `StarvationTest` became `SaturationTest` | **Weaker, with a new mechanism.** Ranges leave within 6 s instead of 5, and only if the owner also needs 8 s to close one. They stay away for 30 s instead of 60, and return within 5 min instead of 10 s. The health `degraded` is no longer checked. The hot key and the overloaded cluster are stricter, because no range may move |
| Its three deleted cases | The doubling exclusion and the late replies left with their code. `ExcludedGatewayGetsARangeThatFitsNowhereElse` has no successor: no case of `SaturationTest` has a memory limit |
| `FullClusterDoesNotCount` has one range | It was committed in this form, and is strict for that range. It does not show the manual's "a full cluster closes nothing" for a range that has itself refused no write |

## The weaker tests of the tenth review

By an independent tester (a model) that wrote none of the tests or their subjects. The changes in this section are its own.

| Test | Now |
| --- | --- |
| `SaturationTest` | It has the limits of `StarvationTest` again. The ranges leave within 5 s (3.3 s), also if the owner can close them, and stay away for 60 s. **The product fails two, which are expected failures:** the health is `ok` while the gateway is still slow, and the first range returns 40 s after the recovery instead of within 10 s. The bound for that is 60 s instead of 5 min |
| `ExcludedGatewayGetsARangeThatFitsNowhereElse` | Restored as `SlowGatewayGetsARangeThatFitsNowhereElse`. It passed at once |
| `SlowThreadDoesNotMakeTheOthersOfItsGatewayLookStarved` | The thread's delay is 20 ms again. A queue delay of 500 ms replaces the deleted report of replies that took 500 ms; with 100 ms the range stays. The slow thread's range may now move to its sibling, so "exactly one range" no longer holds. Instead, no other range may change its epoch, and exactly one thread is reported as starved |
| `FaultsWhileTheLogHoldsTheLastZoneStopDeletes` | The client's error selects the reason again. A timeout counts as a stalled log. Seeds 1 to 32 pass |
| `UndecodableSegmentTest`, changed in db2813be2 | **Stricter,** and unchanged. The test computes the exact loss from the placement. It permits more than six lost chunks only if the second segment has lost three members too |
| `FirstConversionBorrowsItsZones`, changed in db2813be2 | **Weaker:** it forbade the split that had made the product fail. `SplitFullClusterTest` has that case again, as an expected failure. With two ranges and five free zones per target, 2 of 12 seeds failed. With three ranges and four zones all 36 do, and none of 12 without a split |
| `test_nearly_full_etcd_keeps_its_recent_history` | Unchanged. It failed once under load, and the message was not kept. It passed 12 times at a load average of 56, and 12 times with six clusters on one shared core at the lowest priority. By the code, a failure needs a stall of 6 s, or no write to etcd for 4 s |

With seed 25 of 36, `FirstConversionBorrowsItsZones` fails without a split. Its victims are on three targets, the smallest code needs four, and no other target is above its floor. That is not fixed.

### SlowGatewayTest

It was tuned in c4b742c2 after it had failed: the links became twice as fast, and the limit fell from 6 to 5 times the slow gateway's rate. Equal shares give 3, and the best is 9.
The original passes with the default seed, but not with all. These are its ratios for seeds 1 to 16, sorted:

| Commit | Ratios | Below 6 |
| --- | --- | --- |
| 9e1ae6be | 1.9 2.7 2.9 3.4 4.3 4.6 5.0 5.9 6.2 6.8 6.9 7.1 7.1 7.1 7.6 7.9 | 8 |
| 39d741e0 | 0.2 0.9 1.7 2.2 3.9 4.2 4.5 5.7 6.3 6.4 6.6 6.8 6.9 7.6 8.0 8.1 | 8 |
| c720dc3e | 2.3 3.6 5.5 5.6 5.8 5.8 6.2 6.2 6.4 6.4 6.7 6.8 7.1 7.4 7.4 7.9 | 6 |

In the run with 0.2, the balancer moved a range to the slow gateway 12 ms after it had lost all its ranges, and twice more later. All clients waited for that gateway, so the others' ranges had little load, and seemed to fit.
Its appends then timed out and were sent again, on the same link. The last row includes 336e128a, which avoids an owner that could not close a range.

The original is back as `DoesNotLimitTheOthersOnSlowerLinks`, an expected failure that tries seeds until one fails. The tuned test remains as a bound, and passes 11 of seeds 1 to 12.

### Two set-ups that missed their premise

`UndecidedDeleteTest` failed in its set-up for 6 of seeds 1 to 16, and `AbsentReplicaOfALiveSegmentDoesNotPermitErasure` for 2. GC moves the trip about 100 ms after its target's crash or restart.
If the controller had not yet published that, GC substituted another target, instead of deferring the replica or using the same three.

The other targets are now down for the first 3 s, and each set-up asserts the step that it needs. `AbsentDeferredReplicaDoesNotPermitErasure` has thereby lost its weaker branch. All cases pass seeds 1 to 40.
With the call of `confirm_assumptions` removed from the product, `UndecidedDeleteTest` and `UndecidedRepairTest` fail for each of seeds 1 to 8.

### Changes by others

| Change | Verdict |
| --- | --- |
| `DeadZoneTest` in 0834e9e4 | Stricter, by the diff. Its expected failure is gone, and it repeats its check after a restart |
| The simulator's late requests in 9393ee34 | Another tester (a model) found them **weaker,** but only at cluster version 1 and within a documented exception. The exemption is wider than its reason: a new owner of any range counts, not only of the key's |
