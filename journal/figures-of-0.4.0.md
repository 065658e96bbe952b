# Measuring 0.4.0 against 0.3.0

[docs/performance.md](../docs/performance.md) has the medians and the method. This entry has what is not there: single runs, measurements that failed, and superseded figures.
Each series had its own virtual machine with 32 EPYC cores. Runs alternated, 0.3.0 (8633cd7) was first, and both got the newer generator's load.

## The main job

These runs are of b5df80bf, in their order. *Steal* is the time for which the machine's processors waited for the host during the whole run, which had 32 of them for 120 to 210 s.

| Version | Steal, s | Peak appends/s | With owner routing | Closed loop | µs per append at 10,000/s | With owner routing |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 19 | 20,936 | | 22,617 | 1,022 | |
| 0.4.0 | 36 | 23,330 | 27,620 | 26,817 | 512 | 477 |
| 0.3.0 | 0.5 | 18,950 | | 24,988 | 880 | |
| 0.4.0 | **1,074** | 4,238 | 12,132 | 10,515 | 692 | 609 |
| 0.3.0 | **167** | 17,810 | | 19,688 | 948 | |
| 0.4.0 | **581** | 17,675 | 24,366 | 20,872 | 650 | 507 |

The figures of 0.4.0 fall as the steal rises, and its slowest run was slow even at 2,000 appends/s, with a median of 3.1 ms instead of 0.7. So the host is the likely cause.
These runs cannot exclude that 0.4.0 suffers more from steal than 0.3.0 would, because its batching already takes most of the 25 ms. The manual counts all of them.

Because of that contention, the row `main` ran again, with the same source. It was decided beforehand to pool both series, whatever the result.

| Version | Steal, s | Peak appends/s | Closed loop | µs per append at 10,000/s |
| --- | --- | --- | --- | --- |
| 0.3.0 | 15; 2; 1 | 19,741; 19,686; 20,263 | 21,951; 19,077; 22,556 | 1,066; 955; 946 |
| 0.4.0 | 5; 58; 1 | 22,659; 22,005; 21,729 | 25,989; 22,615; 27,071 | 575; 578; 496 |

An earlier series had narrow ranges. It preceded the last changes to GC, to large bodies and to the compiler's profile:

| Figure | 0.4.0 | 0.3.0 | Ratio | Goal |
| --- | --- | --- | --- | --- |
| **At the peak** (row `main`): appends/s | 20,155 (18,724-20,172) | 18,288 (17,099-20,338) | 1.10 | 1.5, **missed** |
| CPU per append, µs | 598 (597-614) | 700 (633-746) | 0.85 | |
| Write amplification | 2.39 (2.32-2.43) | 2.42 (2.25-2.47) | 0.99 | |
| **At 10,000 appends/s:** CPU per append, µs | 525 (498-537) | 954 (938-977) | 0.55 | 0.5, **missed** |
| Median latency, ms | 8.4 (7.9-9.2) | 1.3 (1.2-1.3) | | |
| p99 latency, ms | 18.2 (17.9-18.7) | 6.7 (6.5-6.8) | | |
| Median latency of a HEAD, ms | 1.5 (1.4-1.5) | 0.8 (0.8-0.8) | | No worse, **missed** |
| Of a trip's download, ms | 4.9 (4.8-5.1) | 4.3 (4.3-4.5) | | No worse, **missed** |
| Write amplification | 2.20 (2.19-2.28) | 2.30 (2.28-2.36) | 0.96 | |
| **In a closed loop:** appends/s | 25,134 (24,723-26,482) | 22,549 (21,492-23,181) | 1.11 | |
| **With owner routing** (row `owner-routing`): peak appends/s | 26,858 (25,561-27,261) | 18,288, without it | 1.47 | 1.8, **missed** |
| CPU per append at 10,000/s, µs | 470 (446-471) | 954, without it | 0.49 | 0.42, **missed** |
| **One download** (row `trip-read`): GB/s | 3.01 (2.93-3.15) | 2.61 (2.30-2.70) | 1.15 | 2, **missed** |
| **One upload with 16 streams** (row `multipart`): GB/s | 1.08 (1.01-1.08) | 0.81 (0.81-0.83) | 1.33 | 3, **missed** |

## Links and TLS

These runs are of 0fc253df, with at most 5 s of steal. `production` peaked at 17,010, 14,810 and 15,583 appends/s, against 11,585, 12,018 and 11,467. An earlier commit had a ratio of 1.27.
At 10,000/s its p99 is now about that of the row `main`: with batching, TLS no longer shows in it. Without batching, 0.3.0 has 17 ms with TLS, and 6 to 14 ms without.

## Small objects, listings and an outage

These runs are of 9e1ae6be. The host was contended during the first two pairs: processors waited for it for 15 to 117 s per run, and for 2 s or less in the third.

| Figure | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| 4 KiB GET/s per core | 7,324; 8,844; 8,559 | 7,982; 6,139; 9,882 |
| Pages of 1,000 keys/s per core | 701; 670; 796 | 599; 721; 721 |
| `outage-backlog`: outage, s | 5.70; 5.74; 5.90 | 5.93; 6.66; 5.80 |
| Largest backlog, appends | 66,304; 70,567; 65,426 | 64,520; 74,334; 65,134 |
| Its drain, s | 7.1; 7.3; 4.8 | 8.7; 5.3; 4.7 |

The median of the GETs is 7% lower, but the pair on the quiet host is 15% higher. Three runs cannot decide that.

## Waits under faults

`bench/failover.py` filled a new cluster for each fault, which takes longer than the trials at 85% full. `--one-cluster` shares one, so a fault now also meets the effects of the earlier ones.

**The longest wait after a target's fault is 0.3 s in both versions, and was 14 to 62 ms in [0.2.0](figures-of-0.2.0.md#waits-under-faults).** It is the same for every such fault, and appends do not have it.
That matches the [wait for the close](bugs/busy-proxy-skips-close-wait.md) of a DELETE on an idle connection, which needs no fault. The program's limit of 250 ms for those faults is older than that wait. It was not changed, and is missed.

**At 85% full and 16,000 appends/s, the first series gave no figure.** In all six runs, of both versions, appends fell below 100/s and did not recover within the trial's timeout of 60 s. By their timing, most began while two targets were paused.
The first guess was an [overload that sustains itself](production-node-count.md#open-an-overload-that-sustains-itself).
One run with an eighth of the capacity and of the rate behaved alike, and had logs: writes got 503 and then 507, and the two targets were still paused, because a trial ends its fault only after the load has recovered.

That is the [documented limit](../docs/promises.md). 85% of twelve targets is 102% of ten, and at this rate the data turns over in 14 s, so the ten gain 1.2% per second. Production's data turns over in weeks.
The later series, of 0fc253df, therefore has no fault of two targets. One paused target cost up to 1.5 s in 0.4.0 and 2.7 s in 0.3.0, probably for the same reason; that was not traced.
