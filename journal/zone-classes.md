# Zone reservations in ordered classes

## Problem

Running out of zones had been patched case by case: about 40 rules in 28 files, most of them on stale estimates
([zone-exhaustion.md](zone-exhaustion.md), [full-cluster-deletes.md](full-cluster-deletes.md)). The only limit that a target enforced
against user data was one zone, and an append learned of it after its record had an LSN. With one free zone, 4 of seeds 1 to 300
stalled for good. 48 zones per target stalled at 70% fill.

[zone-exhaustion.md](zone-exhaustion.md) had rejected reservations, because zones were lost to finished steps and not to races. Both are
needed: a refusal tells a step exactly when it must return what it takes. [space-management.md](space-management.md#zone-classes) has the result.

## Differences from the first design

The first design had three classes, with six metadata segments per range that each target counts.

| Proposal | Built | Reason |
| --- | --- | --- |
| Floors fall as metadata zones are used, and the class is in the zone header | Static floors, which the request carries | No format change, no handshake before a split, and no target that lacks the range count after a restart. A zone in use above the floor is already paid for |
| Every step always returns what it takes | Only after the overflow class has refused it | Eight victims of 1 GiB would commit 130,000 moves in one event loop iteration |
| At most half a zone of uncommitted payloads, and two overflow segments | A payload that gets no overflow zone ends its epoch | One request may exceed a small zone. Recovery already drops such records |
| A separate checkpoint head | One segment for manifests and new runs; a separate one for merges that borrow | One active zone less per range |
| No support for one free zone | Supported | Clusters stored by 0.1.0 and lost targets can both leave less than the floors |

## The model

`zone_class_model_test.cc` explores every state of one to three ranges under unbounded faults, with the real floors. From each, steps without faults
must reach a state in which deletes and GC can proceed. It has 744 states for one range, 134,785 for two and 15,896,020 for three (129 s).
Each of six planted defects causes a stall. A seventh did not: with intact floors, the log may take the checkpoint's zones. Its floor stays for
targets that have lost capacity. The model was written together with the first implementation, and ran before any of that did.

It counts zones on three equal targets. It does not model bytes, partly read runs in a merge, shared victims, or fairness. The simulator found what it hides:

| Failure | Cause | Change |
| --- | --- | --- |
| A cluster that holds only its index stalled | A manifest after each merge step made the output need more zones than the input | Merges that borrow write to their own segment |
| The same | Deletes were let through once a merge got no zone, and took the rest | They wait for the merge, as in the model |
| One free zone: an idle range kept it | Only open segments counted as a loan | Retired ones count |
| One free zone: 2 of 16 seeds, then 1 of 150 | A failover while the log held the zone, which it did for 500 to 600 ms | The loan ends when its records have committed, and a release needs no loan. The window is now milliseconds, not zero |
| A gateway limited to 1,000 packets/s lost its range | Allocations and reservations hedged after a fixed 25 to 30 ms, which caused the delay that they measured | The hedge delay follows the measured round trip |

## Rules that remain

A release still falls back to a read barrier after 300 ms, because the log may be waiting for the zones that it frees. Recovery still copies whole
segments when it borrows. The order of waiting writes, the choice between 503 and 507, and the size of GC's groups are still heuristics, without a role in safety.

## Write amplification

Two rules that looked like safety rules were pacing. Six targets of 1,024 zones of 1 MiB, six ranges, `mixed` at 85%, closed loop, on a loaded host.
Each figure is one run of 7 s, and the drift between runs is about 0.4.

| Variant | Write amplification |
| --- | --- |
| 0.1.0 | 3.02, 3.11 |
| Reservations alone | 4.40 |
| Standbys ranked by free space | 4.22 |
| The same, with watermarks 6 zones higher | 3.72 |
| Ranked, and a group waits 60 ms before it borrows | 3.43 |
| The same, with the old floor of 7 zones for groups | 3.55 |
| The wait, and 10 ms of reservations ahead instead of 50, not ranked | 3.82 |
| The same, with the data floor 4 zones higher | 3.73 |
| **The wait, 10 ms, and ranked** | **2.83** |

The wrong guess was that the higher floor for groups was the cause. Single targets touched it, and each touch ended a group.

## The write throttle's cliff

The limit was the headroom divided by at most a second. With 94,000 zones of 1 GiB, that fell below the ingest rate 2.6 zones above the floor, by calculation.
It now also falls linearly over the 470 zones of the throttle band, from twice the measured peak. A feedback loop with a longer horizon was not built: its gain
would have had to scale with the geometry too.

Three variants of the throttle, one run each in the shape above, all raised write amplification, and their rates were too noisy to rank. None was adopted.

| Variant | Appends/s | Write amplification |
| --- | --- | --- |
| As built | 12,177 | 2.86 |
| No throttle below a pressure of 0.6 | 10,638 | 3.14 |
| Threshold and saturation at 0.8 | 14,961 | 3.33 |
| The same, with `gc_free_fraction` 0.01 | 12,842 | 3.17 |

## Range changes after a power loss

At 83% fill, writes resumed 11.8 to 12.7 s after a power loss of all nodes, because the balancer repartitioned ranges while writes waited for zones.
The first fix exempted threads without spare capacity, which the simulator's threads never report, and 16 seeds still took 3.5 to 12.2 s.
No thread now causes a repartition in the first 12 s of a backlog: 3.4 to 5.4 s in the same seeds. In both sets of runs, a staged body kept the queue position of its first request.
Before these changes, 20 machines at 86% showed waits of 5 to 16 s for appends and 39 to 60 s
for staged bodies of several megabytes. That run has not been repeated here.

## A busy loop on a full cluster

With 256 KiB zones, the two manifests of an eviction left another sparse checkpoint segment. `FullClusterRepairTest` had 19,246 evictions and 78,795 zone resets
in 160 virtual seconds. Scans now skip checkpoint segments for 500 ms after an eviction: 628 and 4,677. That bounds the cycle's rate, and does not remove it.

## Few large zones

Real processes with memory drives, 64 MiB zones and `fleet`, one run each. No run had a retry or an error.

| Targets x zones | Ranges | Fill | Closed loop | Write amplification | p99 at 1,500 appends/s |
| --- | --- | --- | --- | --- | --- |
| 3 x 144 | 2 | 85% | 1,184 appends/s | 30.6 | Not run |
| 3 x 152 | 1 | 85% | 3,929 | 6.4 | 6.5 ms |
| 6 x 48 | 1 | 70% | 3,636 | 11.6, later 25.8 | 6.5 ms |

A range costs about six segments, and the balancer allowed one per 16. It now allows one per 64. In the first row, floors, superblocks and open segments take 18 of
the 21 zones that are not live, which explains its write amplification.

## The intermittent test with one replacement

`test_one_replacement_relieves_cluster_that_is_full_after_losing_two_targets` failed 1 of 8 runs before this work, and 2 of 4 with reservations.
Two guesses were wrong: that the survivors were too far below their floors, and that the fill ceiling ignored the floors.
`ReplacedTargetTest` then failed 16 of 24 seeds, and its trace showed 112 repairs in one second. The new target made a range change affordable. The
new ranges reported no data until their first scan, so the repair looked small, and outranked ingest. Gateways now keep the previous totals while those are provisional: 0 of 20.

The test with real processes still failed 2 of 12 runs. In an instrumented failure, 156 segments lacked a replica instead of the usual 235, and about 100 were
repaired in the first second. By inference, some 80 segments had replicas on both lost targets. Their repair outranks ingest by design, and it filled the new target.
Status now shows that count: 0 to 5 in 11 runs, and 94 in one. The test subtracts the zones of that repair from those that its writes may expect (0 of 12 runs fail).
A second case loses two targets of one failure domain, and always expects all 24 writes (0 of 20).

## Tail latency at 85% fill

Six targets with 1 MiB zones, 9,000 appends/s of 16 KiB, four steps of 4 s per fill on one host. The append p99 was 5.3, 7.6, 6.5 and 68.6 ms at 85%,
and 3.5, 5.0, 4.7 and 4.8 ms at 30%. The outlier was not investigated.
