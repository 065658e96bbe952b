# The figures of 0.2.0

These runs were in the manual of that version. [docs/performance.md](../docs/performance.md) has the current figures, and the method.

## Throughput and cost

Runs of the two versions alternated. The [fixes of 0.3.0](cost-of-0.3.0.md) have raised the cost of the main job since.

| Row | Figure | 0.2.0 | 0.1.0 |
| --- | --- | --- | --- |
| `main` | Peak appends/s | 20,727 (20,069-21,694) | 18,275 (18,135-21,363) |
|  | µs of CPU per append at the peak | 582 (560-592) | 750 (669-761) |
|  | Appends/s in a closed loop | 25,186 (23,569-26,291) | 20,134 (19,949-21,286) |
|  | Its write amplification | 2.40 (2.34-2.41) | 2.42 (2.40-2.62) |
|  | Median ms at 5,600/s | 0.9 (0.8-0.9) | 0.9 (0.8-0.9) |
| `production` | Peak appends/s | 12,439 (11,795-12,627) | 9,710 (9,342-10,362) |
|  | Appends/s in a closed loop | 17,604 (17,568-18,432) | 13,784 (13,355-14,782) |
|  | Its write amplification | 2.84 (2.81-3.01) | 3.94 (3.85-4.03) |
| `lone-client` | Appends/s | 2,000 (1,822-2,258) | 1,722 (1,589-2,032) |
| `trip-read` | GB/s | 2.41 (2.05-2.49) | 2.26 (2.14-2.29) |
| `objects` | 4 KiB GET/s per core | 11,310 (10,577-11,636) | 9,410 (8,623-9,456) |
|  | HEAD | 19,050 (18,871-20,632) | 17,065 (16,068-17,497) |
|  | DELETE | 19,868 (19,525-20,047) | 15,574 (15,273-17,397) |
|  | 4 KiB PUT | 13,499 (12,898-13,567) | 10,705 (10,050-10,848) |
| `list` | Pages of 1,000 keys/s per core | 801 (739-809) | 721 (679-763) |

Phases lasted 2 to 3 s. The last four rows used drives of 256 MiB, or 64 MiB for `list`, and proportionally less data. With
[other chunk sizes, keys and shares](baseline.md#varied-closed-loops) on small drives, rates were higher than 0.1.0's, but so was write amplification, by 30 to 50%.

| Target | Result |
| --- | --- |
| Twice 0.1.0's peak, at 0.55 times its CPU per append | Both missed: 1.13 times, with overlapping ranges, and 0.78 times. On a newer processor an append [costs 355 µs](batched-data-path.md) in a closed loop: kernel 203, checksums and copies 53, other code 93, etcd 6. A prototype with only the mandatory work needs 206 |
| `production`: twice the peak, and a write amplification of 2.6 | Both missed: 1.28 times, and 2.84 |
| `wide`: 1.7 times the peak | Missed with drives and zones of a quarter of the size: 3,282 and 3,767/s in only two runs, against 2,214 (1,380-2,520). Write amplification is 11, against 10 |
| `file-peak`: 1.5 times the peak | No peak was measured. [Closed loops](target-batches.md#file-drives) on half of that shape, limited by a shared disk, miss it: 1,281/s (952-1,326) against 1,377 (1,096-1,433), at a write amplification of 6.2 against 4.7 |

## Waits under faults

This is the longest wait of any request in ms, which must stay below 10 s. It was measured by 6 to 9 trials per fault of `bench/failover.py`, at 30% full, on six cores and with drives of 256 MiB.
**The last two lines are worse than in 0.1.0.**

| Fault | 0.2.0 | 0.1.0 |
| --- | --- | --- |
| One or two targets killed | 14 (7-72) | 16 (9-141) |
| The same paused | 62 (26-82) | 61 (61-106) |
| Gateway killed | 31 (24-55) | 45 (29-68) |
| Gateway paused or cut off | 1,160 (1,146-1,357) | 1,158 (1,123-1,495) |
| A gateway, two targets, the active controller and the etcd leader killed | 2,984 (2,905-3,101) | 2,426 (2,086-2,706) |
| The same paused | 5,420 (4,706-7,150) | 5,124 (4,898-5,638) |
