# Near 85% full, writes wait over 10 s while a target is down or after a power loss

**Found by** the independent checks under load, and [runs on separate machines](../runs-on-machines.md#open), where waits grew under a backlog.

**Reproduced** in the simulator, with overwrites of 31,000 bytes and 3 MiB every 2 s. Each row is one run, and a client gives up at its first
failed attempt after 10 s. An outage's writes are repeated, and their wait counts from the restart.

| Targets, of 512 KiB zones | Live | Writes per second | Fault | Longest wait |
| --- | --- | --- | --- | --- |
| 12 of 384 | 86% | 500 | None | 0.2 s |
| 12 of 384 | 86% | 333 | One target down for 18 s | 2.2 s |
| 12 of 384 | 86% | 333 | No power for 7 s | 4.5 s |
| 8 of 256 | 85% | 250 | None | 0.3 s |
| 8 of 256 | 85% | 250 | One target down for 18 s | 11.1 s, and 2,630 got 507 |
| 8 of 256 | 85% | 250 | No power for 20 s | 13.9 s, and 1,197 got 507 |

**Cause while a target is down.** A range ran at most two evacuations, and their groups are limited by the spare zones. Under pressure they shrank to one
output, but still took 35 ms. On eight targets at 303 writes per second, GC thus copied 1,600 chunks per second while writes waited, against 2,700 with larger groups.

**Fix.** At high pressure, if three copies exceed 90% fill, the limit applies to the victims of the running evacuations, and to their records, which bounds the memory.

| One run each | GC's copies per second | Longest wait | 507s |
| --- | --- | --- | --- |
| Before | 1,600 | 11.7 s | 627 |
| No larger share for old writes, to leave GC its spare zones (dropped) | 1,600 | 16.3 s | 0 |
| More evacuations | 3,100 | 7.1 s | 0 |

**Cost.** The first version applied at any fill. On real processes, where the CPU limits GC, the further evacuations took the spare zones of larger groups.
These runs had 12 targets of 384 zones of 1 MiB in memory, a closed loop of 512 and a busy host. Old and new ran side by side, three times.

| `--fill` | Version | Appends/s | Write amplification |
| --- | --- | --- | --- |
| 0.835 | Before | 6,049, 6,289, 5,959 | 4.9, 5.3, 5.1 |
| 0.835 | At any fill (dropped) | 6,142, 5,417, 5,058 | 5.5, 6.2, 7.4 |
| 0.885, about 90% reported | Before | 1,741, 1,708, 1,869 | 13.4, 12.7, 13.2 |
| 0.885 | Above 90% | 1,787, 1,466, 1,827 | 13.1, 14.0, 13.4 |

**Open: after a power loss.** The test repeats 6,060 writes at once and adds 303 per second. The cluster took 620 per second from the first second on,
and the longest wait was 16.8 s. Further evacuations at this fill gave 690 and 15.5 s. Nothing stalls; the free zones hold GC's running outputs, which limit its rate. Strict arrival order would need about 9 s,
but the backlog waits at the senders, and each of them knows only the attempts that it has received.

**On real processes,** with this fix and those for [large bodies](large-body-requeues.md) and [the backlog before 507](backlog-before-507.md). One busy host ran 4 gateways
and 12 targets of 384 zones of 1 MiB, at 85% fill. The load was `fleet` with chunks of 32 KiB, and a PUT of 4 MiB every 2 s. Each figure is the longest wait in five runs. No PUT of 4 MiB got 507.

| Fault | Appends/s | `fleet` | PUT of 4 MiB |
| --- | --- | --- | --- |
| One target paused for 30 s | 700 | 0.6 s | 0.2 s |
| Two targets destroyed and a gateway killed; empty targets after about 31 s and 47 s | 300 | 3.6 s | 3.0 s |
| Every process killed for 7 s, with file drives; from the last target's start | 700 | 4.8 s | 7.4 s |

The old code ran each once, at 84% and 700 appends/s. It met the 10 s in the first and last case, so those rows show no gain. In the second, the ten targets were full at 92% after 30 s,
and writes got 507 until a replacement started. That is still so: two of five runs of an intermediate version got 507 just before their replacement. The timeouts of 60 s on
[separate machines](../independent-check.md) were not reproduced, and those runs were not repeated.

**Not reproduced:** `degraded` without a fault at 500 writes per second (31 of 31 samples were `ok`), and `range_stalled` when GC starts.
Both were seen with 320 saturated targets. These runs had no CPU model and at most 12.

**Tests.** `FewRangesHighFillTest`, and the expected failure `HighFillKnownIssueTest`. Each first checks that the same load has short waits without the fault.

## In 0.4.0

The [owner's queue](../write-queue.md) serves the backlog in order, which lowered the longest wait of this load from 18.8 to 12.7 s. `HighFillKnownIssueTest` still fails:
the cluster takes about 550 writes per second, so its 6,060 need 11 s in any order. The estimate of 9 s above was wrong. Only a faster GC can end it. These attempts did not suffice, in one simulated run each:

| While writes wait for zones | Longest wait in `WriteBacklogTest` | With the known issue's large objects |
| --- | --- | --- |
| As it is | 12.9 s, at 507 writes per second | Over 11.9 s |
| The throttle's share grows with age 4 times faster, or not at all | 13.7 s; 14.0 s | |
| GC may run further evacuations at any fill | 10.4 s, at over 606 | Over 11.1 s |
| GC is not paced | | Over 11.9 s |
| Both | | Over 10.7 s |

A client of the known issue gives up after 10 s, so its figures are lower bounds. Further evacuations cost real processes a tenth of their rate at this fill (see above), so they remain a [patch](../backlog-gc.patch).

## Two failed targets of few zones

An independent tester (a model) ran 12 targets of 160 zones at 85% full, with only 50 appends per second. While two targets were killed, paused, cut off or slow for 12 s, writes often stopped for the whole fault,
with 503 for GC or 507. Consecutive faults added up to 37 s for appends, and to over 60 s for large bodies. Version 0.3.0 waited for up to 22.5 s in one such run.
With 480 zones per target, the longest waits were 2.9 to 9.8 s with replicas, and 12.8 s in one run with a code. They were at most 3.8 s at 78% full, which is the [advised](../../docs/promises.md#failure-model) 85% without one failure domain. [The check](../last-independent-check-of-0.4.0.md) lists the runs.

Such a target has 24 zones without live data, and its reserves take most of them. That is the probable cause, and no fix was tried. `SmallTargetsKnownIssueTest` is the expected failure; it fails as expected for seeds 1 to 10.
