# The last independent check of 0.4.0

By an independent tester (a model) who wrote none of the product's code. **No completed run lost a byte, gave a wrong answer or crashed a node.** One find stopped writes for ever, and was fixed.
**All five variants exceeded the 10 s bound** at 85% full, with targets of 160 zones. With replicas it held on 480 zones, and with replicas or a code at 78%, which is the advised 85% without one failure domain.

## Promises

| Source | Promise | Check | Result |
| --- | --- | --- | --- |
| P1, and the brief | Three failure domains; survives two targets and any gateways | `locate`; a read-back after killing every process, with two targets left down | Held |
| P2 | Every gateway returns the new content; appends keep their order, without gaps or duplicates | `bench check`, and the audit's linearizability | Held |
| P3 | 404 after a DELETE; GC removes nothing live | The same, while GC ran continuously | Held |
| P4 | Never stale data; only retryable errors | The same | Held |
| P4 | Requests succeed within 10 s, while the data fits and GC keeps up | The waits in both histories | [Not with small targets, or two stale drives of four](#finds) |
| [Unknown outcomes](../docs/promises.md#unknown-outcomes) | A 4xx or 507 has no effect; no attempt undoes a later one | The audit | Held |
| [Failure model](../docs/promises.md#failure-model) | Two drives may return empty or old, and repair restores three copies | The health after each such fault | [Failed twice, and was fixed](#finds) |
| The same | A controller and etcd's leader may fail with a gateway; service resumes after all processes were killed | The waits, and the read-back | Held |
| [Erasure coding](../docs/erasure-coding.md) | Coded data survives two failures | 4+2, with 98% or more of the data coded | Held |
| [Runbook](../docs/runbook.md#upgrade) | Nodes upgrade from 0.3.0 one at a time | Both histories, with faults before and after the finalization | Held |
| [S3 API](../docs/s3-api.md) | ETags are MD5s; a truncated body, a wrong digest or an aborted upload stores nothing | *Bodies*, below | Held |
| [Quotas](../docs/quotas.md) | Small appends count with their overhead, and a failover adds at most one allowance | *Quota*, below | Held |

## Method

Each cluster had 3 gateways of 2 threads, 3 controllers, 3 etcd members, and 12 file targets of 160 zones of 1 MiB. *Large* has 480 zones per target. `bench fleet --history` sent 50 appends per second beside four clients of the audit,
and recorded PUTs and DELETEs in a third bucket held the reported fill at 85%. The binaries were built with `-O1`.

Twelve faults of 12 s followed each other after 4 s. The busiest gateway was killed, paused, cut off, stopped for 90% of the time, or lost 20% of its packets. Two targets were paused, cut off, slowed, or killed with a gateway.
Two returned with old drives, and two with empty ones, while a gateway restarted. The active controller, etcd's leader and a gateway were killed together, and all gateways restarted. The upgrade had eight of these between and after its restarts.

| Other check | What it does |
| --- | --- |
| *Stale* | 3 or 4 targets of 400 zones at 80%, so that writes need every drive. Four times, two drives return with images that are 20 s old, while a gateway restarts |
| *Bodies* | Ten clients send PUTs, appends and parts of 5 to 20 MiB in bursts, under 14 faults of 5 s. Some are truncated, aborted or have a wrong digest. Each key is read after each operation. From 4000e076 on, parts also race with a completion |
| *Quota* | One-byte appends to keys of 1,000 bytes until 403, across failovers, a restart of everything, copies onto the same key, and deletes |

The machine had a load average of 60 to 220 on 32 cores. *CPU* is the share of the time in which some task of the machine waited for a core (`/proc/pressure/cpu`), during the run's longest wait.
In the same intervals, the most delayed thread of a node spent at most 27% of the time in the run queue, except for 38% in the last large run. So starvation lengthened the waits, but those over 10 s also occurred at a CPU pressure of 19%, and in the simulator.

## Runs

The last runs used 8779be30, which has the final product code. The first seven ran together, with an I/O pressure of 17 to 22%.

| Run | Median fill | Generator's requests; recorded attempts | Longest wait in each, s | Waits over 10 s | CPU |
| --- | --- | --- | --- | --- | --- |
| Replicas, relay | 85% | 18,958; 3,528 | **21.1; over 60** | 334 | 47% |
| Replicas, direct | 85% | 23,850; 5,566 | **37.2; 44.9** | 172 | 46% |
| 4+2, relay | 85% | 28,573; 9,713 | **17.5; 17.1** | 260 | 41% |
| 4+2, direct | 85% | 31,394; 6,787 | **24.9; 18.4** | 257 | 35% |
| Upgrade from 0.3.0 | 85% | 21,142; 3,752 | **26.2; 21.2** | 127 | 49% |
| Large: replicas, direct | 86% | 43,212; 21,034 | 9.8; 5.2 | 0 | 23% |
| Stale, 4 targets | 82% | 33,007; 10,813 | **29.4; over 60** | 226 | 41% |
| The same, at an I/O pressure of 3% | 81% | 23,540; 22,553 | **10.7; 11.6** | 25 | 42% |
| 4+2, direct | 78% | 29,691; 19,491 | 2.0; 3.4 | 0 | 3% |
| Replicas, relay. **One `placement` violation,** see below | 81% | 23,330; 20,255 | 3.8; 3.7 | 0 | 1% |
| The same, with the corrected check | 79% | 22,336; 19,235 | 2.4; 2.9 | 0 | 37% |
| Bodies: 4.0 GiB, and 880 races of parts | | | 5.9 | 0 | 2% |
| Quota | | | Passed | | |

The audit gives up after 60 s, and its longest waits were mostly those of bodies of several MiB. In the first stale run, writes also waited without a fault, and twice the last few segments were not repaired within 45 s. The next fault waited for them.

**The `placement` violation was an error of the check.** `locate` listed two replicas of an object, 3 s after two drives had returned with old contents, and 13 s after the object's last write. It omits lost replicas, and the read-back found three.
The script now accepts that between a drive's replacement and the health `ok`, for an object that was last written before it. Nobody else has reviewed this change. The repository's audit is unchanged, and would report the same.

These came earlier. None that completed had a violation other than a wait.

| Commit | Run | Longest wait, s | CPU |
| --- | --- | --- | --- |
| 7e91c962 | Replicas, relay; direct | **14.9**; **22.5** | 75%; 63% |
| | 4+2, relay; direct | **17.3**; **11.4** | 74%; 73% |
| | Upgrade | **16.6** | 75% |
| | Quota | It reported a wrong charge, because the script expected an overhead for the append that creates a key. The other checks passed | |
| f459f230 | Relay at 78%; at 70% | 3.2; 3.1 | 23%; 6% |
| | Relay; large, side by side | **13.2**; 2.9 | 67%; 66% |
| | Bodies: 7.2 GiB, of which 129 MiB bypassed the log | 5.7 | 4% |
| | Stale, 3 targets | 8.5 | 71% |
| | Stale, 4 targets | **A drive was never readmitted.** Stopped for the diagnosis, without a check | |
| 0.3.0 | Replicas, beside those two of f459f230 | **22.5.** The script then failed while it printed the summary | |
| 84a6c7bb | Stale, 3 targets; 4 | **12.3**; **15.3** | 19%; 25% |
| | Bodies, relay; direct. A patch made every piece eligible, and 5.6 and 4.8 GiB bypassed the log | 6.1; 6.1 | 36%; 55% |
| c720dc3e | Replicas, relay; direct. These ten runs shared one disk, with an I/O pressure of 19 to 32% | **33.1**; **over 60** | 69%; 56% |
| | 4+2, relay; direct | **35.4**; **24.9** | 63%; 63% |
| | Upgrade | **28.1** | 49% |
| | Large: replicas, direct; 4+2, relay | 4.0; **12.8**, with 507 after two rollbacks | 68%; 70% |
| | Bodies; quota | 7.8; passed | 49% |
| | Stale, 4 targets | **A drive was never readmitted.** Stopped without a check | |
| 84a6c7bb | Relay; direct, side by side with the next row, to exclude a regression | **Over 60**; **25.9** | 62%; 70% |
| c720dc3e | Relay; direct | **38.3**; **36.6** | 63%; 58% |
| 4000e076 | Bodies, with 976 races of parts | 5.5 | 70% |
| 99bbb914, after the fix | Stale, 3 targets; 4; 4. All 24 readmissions completed | **10.1**; **13.3**; **13.4** | 79%; 61%; 77% |

The script changed twice more in ways that affect results. The quota's expected charge became exact. After c720dc3e, `capacity_missing` alone no longer delays the next fault: 0.3.0 reports it just above 85%, although the redundancy is complete.

## Finds

| Find | Outcome |
| --- | --- |
| **A stale drive was never readmitted, and writes got 507 until it was replaced.** It happened in two of three runs with four targets, in the third and fourth rollback, and outlasted a restart of every process | [Fixed](stale-drive-readmission.md#a-second-readmission) in 084c37b0. Copies of both stuck clusters became healthy with that build |
| With two stale drives of three or four, writes waited 10 to 15 s | [Shortened](stale-drive-readmission.md#two-drives-at-once) in 084c37b0. The rest is a known issue without a test, because [its scenario](two-stale-drives-test.patch) fails irregularly |
| With 160 zones per target at 85%, writes stop while two targets are down or slow | [A known issue](bugs/long-waits-at-high-fill.md#two-failed-targets-of-few-zones), also of 0.3.0, with an expected failure |

My first guess for the stuck drive was a replica with a gap. A log line in `CopyVerifier` then showed a dead segment whose three replicas were all unknown.

## Changed fault tests

| Commit | Test | Verdict |
| --- | --- | --- |
| f1b6231d | `UndetectedRollbackTest`, `UndecidedDeleteTest`, `BlockedRecoveryKeepsADeadZoneThatHasTheLastCopy` | Stricter. Each set-up asserts its premise, and a weaker branch is gone |
| 6e336157 | `SaturationTest`, `SlowThreadDoesNotMakeTheOthersOfItsGatewayLookStarved`, `FaultsWhileTheLogHoldsTheLastZoneStopDeletes`, the conversion of a full cluster | Stricter. The old limits are back, and three misses are expected failures. The slow thread's test also has a new queue delay of 500 ms, without which it would fail |
| 0834e9e4 | `DeadZoneTest` | Stricter. The expected failure is gone, and a restart is added |
| 92ee11ee | `PausedSenderDoesNotFailTheOtherSender` | Stricter. The pause is longer, and two targets are destroyed |
| 9393ee34 | The simulator's late requests | **Weaker,** at cluster version 1 and only for [requests that the manual excepts](../docs/s3-api.md#late-requests-that-cannot-be-recognized). It is wider than its reason: a new epoch of any range exempts them, also against overwrites |
| 4903fa2c | `MovedTripTest` | As strict. The DELETE no longer goes to a crashed gateway |
| 25cfcb40 | `DeposedOwnerTest` | As strict. Another setting keeps its one range |
| d3961a68, 084c37b0 | `WriteThrottleTest`, `DriveReadmissionTest` | As strict. They follow a new signature, or share a helper |
| 55bd0b0e | `SlowGatewayTest` | Stricter. It keeps its case, and the original limit returns as an expected failure |

These verdicts come from reading the changes. I planted no bug to confirm them.

## Not tested

The optimized build, production's sizes, damaged drives, TLS, downgrades, rebuilds, wrong clocks, events, and codes other than 4+2. Only the safety of placement and of the choice of replicas was checked, not their balance.
