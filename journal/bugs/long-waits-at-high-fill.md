# Near 85% full, writes wait over 10 s while a target is down or after a power loss (open)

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

**Cause,** inferred from these runs and not traced: writes proceed at GC's rate. Without one of eight targets, three copies of the data would
fill 97% of the others, so that rate falls as new data fills them. After a power loss, 20 s of writes arrive at once, and the free zones hold only
a few seconds' worth. `range_stalled` appeared in that run.

**Not fixed.** No change was tried, because a change of GC's pacing needs many more runs than there was time for.

**Not reproduced:** `degraded` without a fault at 500 writes per second (31 of 31 samples were `ok`), and `range_stalled` when GC starts.
Both were seen with 320 saturated targets. These runs had no CPU model and at most 12.

**Tests.** `HighFillKnownIssueTest.*`, expected failures. Each first checks that the same load has short waits without the fault.
