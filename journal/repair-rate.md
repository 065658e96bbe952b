# The rate and spread of repair

## Problem

Repair ran at 64 MiB/s per gateway thread, and preferred the replica's previous target. Of 48 targets, the one with the failed drive got 46
of 73 copies. At production's size that is 626 copies of 1 GiB at once for 132 active zones, and a lost target needed 76 minutes, by calculation.
No fixed rate suits both a laptop and 320 targets.

## Options

| Option | Result |
| --- | --- |
| A cluster-wide rate of the lost bytes divided by a deadline | Not built. Six large targets cannot meet any such deadline, and would be saturated |
| Feedback from the log's latency | Not built. It needs a baseline, and one slow target would slow all repairs |
| **Each source and destination charges a batch its measured time** | The mean number of batches in flight is fixed, so the byte rate follows the drive, link and processor, and falls when they are busy |

A target also admits only a few copies, and gateways draw destinations by the square of their free zones. An empty target thus gets most
attempts. In a small cluster the others have no space, and the copies wait for it; in a large one the refused copies spread.

## Batches in flight

`bench/production_rig.py --triples 2 --zones 100 --free-zones 50 --ranges-per-triple 4 --vehicles-per-range 400 --chunks-per-trip 2000
--duration 10 --scenarios repair`, single runs. Six targets, their synthetic drives, two gateways and the load share ten cores of a busy
host, so the baseline itself varies widely. Every surviving target is a source at its full rate or a destination at two thirds of it, which is
heavier than in production.

| Batches per 12 drives | Share of production's load | MB/s per source | Append p99 before and during, in ms |
| --- | --- | --- | --- |
| 3 | 0.25 | 992 | 8.4, 12.8 |
| 3 | 0.5 | 890; 1,007 | 9.5, 18.4; 3.4, 16.9 |
| **2** | 0.25 | 1,096 | 3.0, 8.4 |
| **2** | 0.5 | 562; 1,094; 809 | 18.9, 23.0; 5.5, 10.9; 7.7, 11.4 |
| **2** | 1 | 775; 271 | 10.2, 22.5; 295, 319 with cores that were saturated before the repair |
| 1.5 | 0.5 | 610 | 4.5, 15.7 |
| 1.5 | 1 | 488 | 13.7, 48.6 |
| 1 | 0.5 | 575 | 5.1, 8.7 |
| 1 | 1 | 465 | 10.6, 23.6 |

A target of 101 TB has [92 effective sources](placement.md#the-number-of-layers), so 30 minutes need 610 MB/s each, and a drive's five minutes
305 MB/s. Two batches are the fewest that clearly exceeded that in any run. A real link adds time to each batch, which lowers both rate and load.
At full load, 775 MB/s means 24 minutes for a target and two for a drive, at 2.2 times the p99: just over the goal of two.

## What else changed

| Change | Reason or result |
| --- | --- |
| Repair "up to 80% fill" is gone | It left an arbitrary part of the data with two copies, and needed an allowance for the lag of the totals |
| Only the controller starts moves | The gateways had their own thresholds for a full cluster. At the lowest priority, moves relieved it too slowly: 14 writes got 507 over 3 s after a replacement. Above 90% fill they have repair's priority |
| One repair per range every 5 s while all targets throttle writes | Kept. Without it, a repair that outranks ingest would take every zone that GC frees |
| The grace period is one second per stored GiB, from 20 s to 10 minutes | Waiting about as long as the copy would take bounds the waste either way. On the rig, an absence of five minutes copied nothing. Recovery's wait for an absent target grows with it |
| The scrub rate follows the drive's size, and the superblock stores the position | 16.6 MB/s for 8,000 GiB. A position derived from the wall clock would need no write, but would skip each downtime |
