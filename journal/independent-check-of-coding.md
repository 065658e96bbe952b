# An independent check of erasure coding

An independent tester (a model), who did not write the code, tested builds in which `zonestore coding` is enabled.
**No run lost a byte or returned a wrong one.** Writes waited over 10 s in three runs, each while two targets were out of service and the others about 85% full.

The machine had a load average of 85 to 120 on 32 cores, and up to four clusters shared four cores. The waits are upper bounds, and no speed was measured.

## Promises

| Promise | Source | Result |
| --- | --- | --- |
| Data survives any two failed targets or racks, and gateway crashes; coded data survives M | P1, the manual | Held |
| Reads are current, a retried append is not duplicated, a conflicting one is refused, and GC removes no live chunk | P2, P3 | Held |
| Requests succeed within 10 s while the data fits and GC keeps up | P4, the failure model | Held in 8 of 11 runs; see the finds |
| Repair restores every member, or a narrower code does | The manual | Held. With 8+2, four of 12 targets were destroyed in pairs, and all data was read without two more |
| A malformed code, too few domains, a change above 85% and an unfinalized upgrade are refused | The manual | Held, with clear messages for 21 bad codes |
| A change of the code, or `off`, rewrites the data | The manual | Held, also during faults |
| A full cluster recovers by deletes or by coding | The design | Held. With 4+2 it took 575 MiB, where replicas took 293 |
| A drive is replaced as in the runbook | The runbook | Held |
| Kept objects can be restored | Deleted objects | Held, by default and with `--keep-deleted` |
| A rebuild of etcd restores the data and the code, without two targets | The manual | Held in 10 of 10 rebuilds |
| After the loss of more than M members, `declare-lost` gives the other chunks new copies | The manual | Held. Four racks each lost a target: 178 of 200 objects stayed readable, also without two more targets. The others got 503 or no answer within 4 s |

## Real processes

Each run had three gateways without a chunk cache, file drives, and its own network namespace. Three clients recorded their requests:

- `bench fleet --history`, checked by `bench check`: 353,941 events.
- The audit, in three runs: 21,305 attempts, no violation.
- A script that knows each object's bytes. It sent 15,839 GETs, 8,615 appends, 1,671 retried and as many conflicting appends, 1,100 CopyObject, 253 UploadPartCopy and 243 restores.
  `locate` showed coded chunks for 753 of the copied and 227 of the restored objects, and for 374 of 521 sampled retries.

A round failed two targets at once, often with a gateway and just after a change of the code, and often failed them again during the repair. In all there were 57 rollbacks, 46 pauses,
43 crashes, 38 partitions, 36 wiped, 20 corrupted and 4 destroyed targets, 77 killed gateways and 27 `coding` commands. Stale drives were readmitted in place at least 23 times.
At the end, all objects were read without two more targets. The script's objects were read again after a rebuild, and after the loss of another two.

| Targets x zones | Codes | Fill | Faults | Longest wait |
| --- | --- | --- | --- | --- |
| 10 x 160 | 4+2, 3+3, 2+2, 6+2, `off` | 30 to 54% | All | 1.7 s |
| 12 x 128, last build | 7+3, 4+2, `off` | Low | All | 1.6 s |
| 12 x 112 | 6+2, 5+3, 8+2 | 50% | All; then two destroyed, twice | 0.3 s |
| 8 x 64 of 8 MiB | 4+2, 3+3 | 50 to 70% | All | 9.5 s, during a rewrite to 3+3 and a rollback |
| 12 x 128 | 8+2 | 76% | All | 3.9 s |
| 12 x 128 | 8+2, 6+2 | 73 to 79% | All | 9.5 s |
| 12 x 128 | 8+2 | 74% | One target down for 120 s | 0.3 s |
| 12 x 128 | 8+2 | 74% | Two targets down for 100 s | **17 s** |
| 8 x 96 | 4+2 | 78% | Mostly rollbacks | **82 s**; then 507 for as long as two targets were down |
| The same, after the fix below | 4+2 | 78% | The same | **16 s** |
| 8 x 128, last build | 4+2 | 73% | Mostly rollbacks | 7.8 s |

Zones had 1 MiB unless stated. Further runs had no background load:

- With 7+3, three targets that were no replica triple were destroyed six times, and every object was readable.
- Data that 0.3.0 had written on 16 targets in 8 racks was upgraded, coded, and read without four pairs of racks.
- A cluster with two drives per target and blocks of 4,096 bytes was filled until 507, lost two targets, and recovered by deletes.
- The seven fault tests of coding passed on the last build.

A first run at low fill was discarded, because its data was deleted before the 30 s after which it is converted.

## The simulator

| Options besides `--coded` | First seed | Seeds | On the last build | Failed |
| --- | --- | --- | --- | --- |
| None | 200,000,000 | 4,080 | 680 | 0 |
| `--full` | 201,000,000 | 2,960 | 520 | 0 |
| `--rebuilds` | 202,000,000 | 1,400 | 200 | 0 |
| `--upgrades` | 203,000,000 | 2,520 | 440 | 0 |

All six planted bugs were detected, on the first build. Of 30 new seeds, 29 found `zero_parity`, 28 `move_before_parity`, 14 `repair_wrong_member_index`, 11 `copy_wrong_member` and
5 `repair_ignores_other_domains`. Only one of 200 found `decode_corrupt_input`, so the simulator rarely decodes from a corrupt member.

## Finds

**Writes got 507 for 80 s while a stale drive waited (fixed).** One of eight targets was rolled back and another wiped. Repair stopped at three segments with the other drives 87% full, probably because
a member can go to only one or two of the remaining targets. The drives still had their reserves, so the controller counted neither repair nor writes as blocked, and waited for its timeout of 60 s.
A 507 now counts as blocked writes. The same round then took 17 s to repair instead of 94 s. The test is `StaleDrivePolicyTest.ReadmitsDriveAtOnceIfWritesAreRefusedForSpace`.

**Two missing targets slow the writes of a small, full cluster ([explained](coded-gc.md#two-targets-destroyed)).** With 8+2 at twice the replicated data, ten of 12 targets are 86% full after the repair. Writes were then throttled, and waited for up to 17 s,
without a 507. So the design's goal of 10 s was missed with 128 zones per target. Larger targets and a quiet machine were not tried. With 4+2 on eight targets at 78%, the data
does not fit on six, and even a short absence of two gives 507.

**A stale drive does not supply a segment's K-th member (open, outside the failure model).** With 4+2, roll back two targets to images that have all the coded data, and wipe a third. Eleven segments
were unreadable although the drives held five members of each, and the status said to wait. Nothing is erased, but nothing changed in 130 s, and no command readmits a drive.
An automatic readmission would [make the originals stale](stale-drive-readmission.md) if the images were attached by mistake, so this needs an operator's command. Replicas have the same gap, but three failures hit more coded segments.

**`key enable` returns before every gateway accepts the key (open, not specific to coding).** After one of three rebuilds without a pause, 23 GETs got `InvalidAccessKeyId` within a second of the command. The later runs waited for 1.5 s.

## Not tested

Zones of 1 GiB, ZNS drives, more than 16 targets, 9+3, TLS, and the design's goals for throughput and drive writes.
