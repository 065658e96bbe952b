# Targets with few zones refuse writes below 85%

**Found by** the main job on three targets with 104 zones of 128 MiB.

**Reproduced** in the simulator, with three targets, one range and objects of 31,000 bytes. Each row is one run.

| Zones per target | Live | Overwrites per second | Result |
| --- | --- | --- | --- |
| 104 of 4 MiB | 84.7% | 20 | No refusal |
| 104 of 4 MiB | 85.0% | 200, and 3 MiB every 2 s | 657 writes got 507; the longest wait was 10.9 s |
| 64 of 2 MiB | 81.8% | 20 | 365 writes got 507 |
| 48 of 2 MiB | Below 85% | None | 507 during the fill |

Two independent testers (models) also got 507 at 78 to 84% on real targets of 160 zones, with mixed requests and large writes.

**Cause.** The [floors](../zone-classes.md) and a range's open segments take a number of zones that does not shrink with the target.

In the simulator, about 14 zones per target were not live at the first 507 with one range, and 25 with three. The balancer allowed a range per 64 segments,
so three targets of 160 zones got two.

**Fix.** It now allows one per 85, which limits the ranges' share to 7%. A higher value would leave the fault tests' cluster fewer than its three ranges.

These are real processes with memory drives, three gateways and three targets. Six clients wrote objects of up to 4 MB, half of them overwrites. Each figure is one run.

| Zones per target | Fill at the first 507: before | After |
| --- | --- | --- |
| 160 of 1 MiB, run alternately | 82.9, 82.8, 83.3% | 88.7, 87.7, 87.2% |
| 160 of 4 MiB | 88.8% | |
| 170 of 4 MiB; of 1 MiB. Both get two ranges | | 89.4%; **82.0%** |
| 128, 104 and 64 of 4 MiB | | 89.1%, 87.0% and **80.8%** |
| The defaults of `cluster up`: six targets with 512 of 4 MiB | | 95.8% |
| `scripts/run`: six targets with 256 of 2 MiB | 91.5% | |

In each run, the status's fill was at most 1.6 points above the clients' own count of their bytes. `capacity_missing` says that writes get 507, and
its remedy aims at 5 points below the fill that was reached, if that is below 90%. The alert `AlmostFull` needs 88%, so on such a cluster only `WritesRefused` can fire.

**Cost.** A cluster with fewer than 255 zones per gateway thread has fewer threads that own a range. Its throughput was not measured.

**Not fixed.** With one range, 14 zones exceed 15% of fewer than 94. The second attempt removed a range's quota of three segments from the floors:

| Zones per target, in the simulator | Fill at the first 507 | Without the quota |
| --- | --- | --- |
| 48 | 72.1% | 79.2% |
| 64 | 78.2% | 83.3% |
| 104 | 86.4% | 89.4% |

That still misses 85%, and `ZoneClassModelTest` then finds a stall with one range and with two, so it was withdrawn. Production's targets have 94,000 zones.

**Drains.** An independent tester (a model) drained one of four targets with 400 zones of 512 KiB. The drain's check assumes that 90% can be filled, but these refused writes at 84%, so it never ended. `undrain` restored the writes. With 200 zones of 2 MiB it completed.

## In 0.4.0

The overhead cannot be removed, so the manual states a minimum: 256 zones of 4 MiB or more. The earlier 150 was too low. In the simulator, 170 zones of 2 MiB get a second range, and 177 writes got 507 at 85%
with objects of 3 MiB among them. With 256 zones and three ranges, none did.

Two rules had assumed that any cluster can be filled to 90%:

| Rule | Fault | Now |
| --- | --- | --- |
| A backlog of 5 s with little garbage means 507 above 90% | 256 zones of 1 MiB stop at 89%, where GC still frees a few zones. Writes got 3,843 503s and no 507 in 20 s, and waited 12.6 s | The limit is the usable capacity: all zones less the floors, four open segments per range and 3% of garbage, if that is below 90% |
| A drain may fill the other targets to 90% | See above | The data must also fit beside the floors, and beside the used space that is neither live nor collectable |

The drain's overhead is measured, not estimated: the ends of zones take from 0 to 12%, depending on the size of the records.

**Tests.** `SmallClusterBalancerTest`, and `few_zones_test.cc`. It replaces the expected failure, which demanded 80% of 48 zones. That leaves 9 zones, where the floors alone take 8.
