# An independent check of the write queue and the balancer

An independent tester (a model), who wrote none of the code, tested 6a7dd992d. That build has the single write queue, load by capacity, the new hedging rules,
the evidence for readmitting stale drives, one heartbeat per gateway, and `zonestore coding`. **No run lost a byte, gave a wrong answer or crashed a node.**
The 10 s bound held in three of nine runs. Of the other six, four exceeded it while their processes were starved, and two at 85 to 86% full, one of which then grew to 88%.

## Promises

| Source | Promise | Check | Result |
| --- | --- | --- | --- |
| P1 | Three failure domains; survives two targets and any gateways | `locate`; a read-back after killing all gateways and two targets | Held |
| P2 | Every gateway returns the new content; appends keep their order, without gaps or duplicates | `bench check`, and the audit's linearizability | Held |
| P3 | 404 after a DELETE; GC removes nothing live | The same, while GC ran continuously | Held |
| P4 | Never stale data; only retryable errors | The same | Held |
| P4 | Requests succeed within 10 s while the data fits and GC keeps up | The waits in both histories | [Not always](#waits) |
| [Unknown outcomes](../docs/promises.md#unknown-outcomes) | A 4xx or 507 has no effect; no attempt undoes a later one | The audit | Held |
| [Failure model](../docs/promises.md#failure-model) | Two drives may return empty or old, and repair restores three copies | Health `ok` after each such fault | Held, within 17 s of the restart |
| The same | Service resumes after all controllers and etcd restart | The waits | Held |
| [Erasure coding](../docs/erasure-coding.md) | The cluster serves while it converts; coded data survives two failures | 4+2, also directly after an upgrade | Held |
| [Runbook](../docs/runbook.md) | Nodes upgrade from 0.3.0 one at a time | Both histories | Held |

## Method

Each cluster had 3 gateways of 2 threads, 3 controllers, 3 etcd members, and 12 file targets of 160 MiB with zones of 1 MiB. `bench fleet --history` ran beside four clients of the audit.
The audit's bucket only grows, so a script deleted objects of a third bucket to keep the fill constant.

Faults lasted 3 to 7 s, and followed each other after a few seconds. They killed, paused or partitioned the busiest gateway, two targets, or the active controller with etcd's leader.
Others restarted all gateways, all controllers, or those and etcd; stopped a gateway for 90% of 12 s; cut the links between targets; and wiped or rolled back up to two drives, also while the controller was killed.

The machine had a load average of 85 to 110 on 32 cores, and up to four clusters shared four cores with other work. To separate starvation from the product's waits, a sampler read
`schedstat` about once per second. *Delay* is the mean of the longest time that any thread of a node had spent in the run queue since the previous sample.

| Run | Fill | Operations/s | Delay, s | Faults | Generator's requests; audit's attempts | Longest wait in each, s |
| --- | --- | --- | --- | --- | --- | --- |
| Relay | 84 to 86% | 150 | 0.88 | 11 | 64,391; 3,680 | 11; 26 |
| 4+2, direct | 82 to 84% | 150 | 0.84 | 12 | 95,335; 4,876 | 14; 11 |
| Upgrade, relay; then 4+2 | 80 to 85% until the coding | 150 | 0.74 | 43, mostly restarts | 63,593; 7,023 | 9.1; 14 |
| Relay | 85%, later 88% | 50 | 0.46 | 21 | 38,187; 10,311 | 26; 61 |
| 4+2, relay | 84 to 86% | 40 | 0.45 | 21 | 39,224; 15,113 | 13; 5.4 |
| Direct | 84 to 86% | 40 | 0.28 | 29 | 26,489; 15,147 | 7.6; 23 |
| Upgrade, direct; then 4+2 | 85 to 86% until the coding | 40 | 0.23 | 38, mostly restarts | 19,124; 10,201 | 1.3; 2.9 |
| Relay, faults of 15 s | 70% | 40 | 0.31 | 11 | 24,584; 17,643 | 7.7; 6.4 |
| Relay, closed loop of 256 | 77 to 80% | As many as served | 0.66 | 12 | 119,809; 3,329 | 5.7; 3.2 |

## Waits

- **Starvation.** The first three runs offered more than their cores carried. The 13 s of the fifth followed two rollbacks, at a delay of 0.77 s. These waits prove nothing either way.
- **Above the ceiling.** The fourth run had nothing left to delete, and grew to 88%. Until it passed 86%, the generator's longest wait was 8.4 s, and the audit's 12 s.
- **At 85%, consecutive faults add up.** The sixth run was not starved. Two targets were cut off, then a gateway was cut off from the controllers, and then a target paused, within 22 s.
  One PUT of 637 bytes got 503 for GC, timeouts and 507 for 19 s, and a part of 5 MiB for 23 s. Later in that run, another part waited for 13 s. These clusters lack the [room for a failed target](../docs/promises.md#failure-model) that the manual advises.
- **With that room, the bound held** for faults of 15 s, which is long enough to show a wait that lasts as long as its fault. The closed loop kept it too, although it saturated the cores.
- **A gateway that reaches only the targets makes the others run out of zones,** even at 70%. One wait was 10.7 s. It is [an open bug, also of 0.3.0](bugs/deposed-owner-exhausts-zones.md).

**Mistakes in the method.** In the first run, writes were still in flight when two targets were killed for the read-back. They got 507 until the script ended the generator, so only the audit and the third bucket were read back,
and the table omits those waits. The fourth run was too full to be healthy, so its read-back had all targets.

## The simulator

All 1,800 seeds passed. Each row used the first 40 seeds of every hundred.

| Options | First seed | Seeds |
| --- | --- | --- |
| None; `--full`; `--coded`; `--coded --full` | 310,000,000; 310,100,000; 310,200,000; 310,300,000 | 240 each |
| `--rebuilds` | 310,400,000 | 200 |
| `--upgrades`; `--takeovers`; `--coded --rebuilds`; `--coded --upgrades` | 310,500,000; 310,600,000; 310,700,000; 310,800,000 | 160 each |

## Not tested

Later commits, production's sizes, slow links, downgrades, rebuilds on real processes, codes other than 4+2, and whether the balancer's shares are right. Only its safety was checked.
