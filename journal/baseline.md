# The baseline

The tag `baseline` (396fbd8) is the reference for all speed changes.

## What worked at the tag

At df534b9, a few commits before the tag, `fleet` wrote five times the live bytes at 85% fill without error on both
backends. The cluster had 6 targets of 2 drives of 512 MiB, on a loaded machine.

| Backend | Appends/s | Write amplification (WA) |
| --- | --- | --- |
| Memory | 2,866 | 4.87 |
| File | 551 | 5.37 |

The test stages had passed separately on neighbouring commits, not as one run on the tag.

## e6b8386 against 0.1.0 and the baseline

The versions alternated in this order on a dedicated virtual machine with 32 EPYC cores (CPU family 25). All used the suite and generator of
e6b8386, whose optimization profile was retrained first, and phases of 3 s. No request failed. The virtual CPUs waited 3 to 6 s per series,
but 22 s in the third of `baseline` and 0.1.0.

| Row | Servers | Peak, appends/s | µs | WA | Closed loop, appends/s | µs | WA | p50, p99 at 5,600/s, ms | p99 by searched rate, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `main` | `baseline` | 7,083 | 1,422 | 3.56 | 8,418 | 1,516 | 3.89 | 1.7, 282.6 | 8418: 37, 6734: 18, 7576: 29, 7155: 20, 7366: 27 |
|  | 0.1.0 | 18,135 | 761 | 2.37 | 20,134 | 730 | 2.40 | 0.9, 6.3 | 20134: 44, 16107: 16, 18120: 21, 19127: 27, 18624: 36 |
|  | e6b8386 | 20,069 | 592 | 2.25 | 26,291 | 526 | 2.34 | 0.8, 3.6 | 26291: 37, 21033: 26, 16826: 10, 18930: 15, 19981: 18 |
|  | `baseline` | 11,455 | 1,162 | 3.89 | 13,420 | 1,060 | 3.70 | 1.0, 10.4 | 13420: 133, 10736: 24, 12078: 44, 11407: 23, 11742: 104 |
|  | 0.1.0 | 21,363 | 669 | 2.38 | 21,286 | 696 | 2.62 | 0.8, 4.3 | 21286: 23, 26607: 348, 23946: 152, 22616: 55, 21951: 106 |
|  | e6b8386 | 20,727 | 582 | 2.25 | 25,186 | 548 | 2.40 | 0.9, 3.8 | 25186: 41, 20149: 14, 22667: 26, 21408: 99, 20778: 16 |
|  | `baseline` | 8,320 | 1,461 | 3.99 | 10,883 | 1,376 | 4.16 | 1.2, 5.0 | 10883: 166, 8706: 27, 6965: 8, 7836: 12, 8271: 24 |
|  | 0.1.0 | 18,275 | 750 | 2.35 | 19,949 | 734 | 2.42 | 0.9, 3.9 | 19949: 438, 15959: 25, 17954: 25, 18951: 26, 18452: 21 |
|  | e6b8386 | 21,694 | 560 | 2.32 | 23,569 | 578 | 2.41 | 0.9, 4.4 | 23569: 46, 18855: 25, 21212: 20, 22391: 29, 21801: 22 |
| `production` | 0.1.0 | 10,362 | 1,175 | 3.97 | 13,355 | 1,091 | 3.94 | 1.3, 13.8 | 13355: 51, 10684: 21, 12020: 33, 11352: 27, 11018: 34 |
|  | e6b8386 | 12,439 | 859 | 2.79 | 18,432 | 743 | 2.84 | 1.1, 10.2 | 18432: 65, 14746: 30, 11797: 24, 13271: 27, 12534: 23 |
|  | 0.1.0 | 9,342 | 1,208 | 3.84 | 13,784 | 1,076 | 4.03 | 1.2, 11.5 | 13784: 100, 11027: 31, 8822: 18, 9925: 27, 9373: 23 |
|  | e6b8386 | 11,795 | 903 | 2.89 | 17,568 | 788 | 2.81 | 1.2, 11.6 | 17568: 55, 14054: 28, 11244: 22, 12649: 32, 11946: 20 |
|  | 0.1.0 | 9,710 | 1,242 | 3.76 | 14,782 | 1,009 | 3.85 | 1.2, 11.1 | 14782: 74, 11825: 36, 9460: 22, 10643: 33, 10052: 22 |
|  | e6b8386 | 12,627 | 849 | 2.71 | 17,604 | 783 | 3.01 | 1.1, 10.8 | 17604: 46, 14083: 28, 11266: 22, 12675: 25, 13379: 30 |

By the medians, the peak of `main` is 2.49 times that of `baseline` and 1.13 times that of 0.1.0, whose best run exceeds the median of e6b8386.
The closed loops reach 2.31 and 1.25 times, and their ranges do not overlap. `baseline` varied most: the closed loops of its best series give 1.88 times.

An earlier comparison of `main` at 35f0b1a had peaks of 23,054, 21,376 and 24,219/s at 550, 571 and 538 µs. 0.1.0 had 18,381, 20,022 and 19,345/s
at 765, 712 and 737 µs.

### Varied closed loops

`closed-loop` with `--duration 2`, `--fleet warmup=1` and these further `--fleet` options:

- Small chunks, on drives of 256 MiB: `chunk-size=16KiB keys=date deletion=random`.
- Large chunks, on drives of 512 MiB: `chunk-size=256KiB keys=ascending deletion=expiry put-ratio=1 get-ratio=0.5 read-ratio=2 fast-share=0.1`.

| Chunks | Servers | Appends/s | µs per append | WA | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Small | 0.1.0 | 5,771; 5,939; 10,999 | 812; 718; 832 | 5.08; 4.61; 5.94 | 54; 39; 80 |
| | e6b8386 | 17,689; 19,034; 16,396 | 576; 584; 626 | 7.63; 7.65; 7.71 | 70; 51; 75 |
| Large | 0.1.0 | 1,074; 1,080; 1,279 | 3,418; 3,364; 3,120 | 1.67; 1.57; 1.79 | 240; 238; 174 |
| | e6b8386 | 3,694; 3,453; 3,352 | 2,377; 2,693; 2,661 | 2.17; 2.24; 2.21 | 59; 65; 68 |

The rates tripled, but CPU per append fell only by 28% and 21%: 0.1.0 mostly used four of the 16 cores, probably because it throttled writes.
**WA is 51% and 32% higher.** It was not compared at equal rates, or after a full warm-up.

### Waits under faults

The longest wait of each trial of `bench/failover.py` in ms, with a semicolon between series. Five clusters ran at once, each with its generator on
six cores, with drives of 256 MiB and zones of 1 MiB.

| Fault | e6b8386 | 0.1.0 |
| --- | --- | --- |
| `kill-target` | 11 16 17; 7 30 72; 10 10 9 | 17 10 16; 41 11 9; 141 54 11 |
| `pause-target` | 82 62 62; 72 61 63; 26 68 61 | 61 61 62; 61 61 62; 61 82 61 |
| `kill-two-targets` | 13 54 21; 16 23 14; 15 13 13 | 11 20 14; 24 11 28; 81 26 13 |
| `pause-two-targets` | 61 63 61; 78 62 61; 73 62 61 | 61 62 61; 66 61 106; 106 71 61 |
| `kill-gateway` | 55 33 28; 51 24 35; 29 31 27 | 37 29 45; 36 52 30; 68 63 49 |
| `pause-gateway` | 1149 1342 1357; 1146 1149 1147; 1146 1332 1356 | 1147 1357 1148; 1147 1334 1341; 1147 1151 1151 |
| `isolate-gateway` | 1160 1155; 1349 1170; 1211 1150 | 1123 1372; 1371 1358; 1495 1158 |
| `kill-every-role` | 2967 3101; 2910 3001; 2905 3073 | 2592 2453; 2087 2086; 2400 2706 |
| `pause-every-role` | 4835 6018; 7150 4864; 5976 4706 | 5207 5286; 4898 5042; 5638 4998 |

**Every trial of `kill-every-role` is slower than every trial of 0.1.0,** by 0.56 s in the median. This comparison did not determine the cause.

### Other rows, at 1f71645

A separate comparison on the same CPU family, with `--duration 2` and `--drive-mib 256` (64 for `list`).

| Row | Figure | 1f71645 | 0.1.0 |
| --- | --- | --- | --- |
| `lone-client` | Appends/s | 1822; 2000; 2258 | 1589; 1722; 2032 |
| `trip-read` | GB/s | 2.05; 2.41; 2.49 | 2.26; 2.29; 2.14 |
| `objects` | 4 KiB GET/s per core | 10577; 11636; 11310 | 8623; 9410; 9456 |
|  | HEAD | 19050; 20632; 18871 | 16068; 17497; 17065 |
|  | DELETE | 19525; 19868; 20047 | 15574; 15273; 17397 |
|  | 4 KiB PUT | 12898; 13567; 13499 | 10848; 10050; 10705 |
| `list` | Pages of 1,000 keys/s per core | 739; 809; 801 | 679; 721; 763 |

### The row `wide`, at a2328d9

A separate comparison on the same CPU family, with the checked-in profile, `--duration 2` and `--drive-mib 256`. A target still has 128 zones,
but of 1 MiB. The series reached its time limit before the third run of a2328d9.

| Servers | Peak, appends/s | µs | WA | Closed loop, appends/s | µs | WA | p99 by searched rate, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 2,520 | 4,822 | 9.23 | 2,799 | 4,343 | 8.46 | 2799: 62, 2239: 7, 2519: 11, 2659: 336, 2589: 150 |
| a2328d9 | 3,282 | 4,178 | 11.37 | 3,338 | 4,427 | 9.93 | 3338: 33, 2670: 11, 3004: 14, 3171: 17, 3254: 17 |
| 0.1.0 | 2,214 | 4,947 | 10.11 | 2,157 | 5,113 | 9.45 | 2157: 81, 1726: 4, 1941: 6, 2049: 5, 2103: 6 |
| a2328d9 | 3,767 | 3,625 | 11.06 | 4,052 | 3,533 | 10.49 | 4052: 88, 3242: 10, 3647: 15, 3850: 324, 3749: 23 |
| 0.1.0 | 1,380 | 5,533 | 10.00 | 1,505 | 7,111 | 12.29 | 1505: 78, 1204: 3, 1355: 3, 1430: 4, 1468: 3 |

The two complete pairs give 1.30 and 1.70 times the peak, and the medians 1.59.

## The baseline against 6f313d6

`bench/compare closed-loop` ran alternately, in this order, on a dedicated virtual machine with 32 EPYC cores (CPU family 25).
Both sides used the generator of 6f313d6. The rows of performance.md ran in between.

| Servers | CPU per append, µs | In R | Appends/s | p99, ms | WA |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 1,203 | 5.66 | 12,466 | 28.2 | 3.74 |
| 6f313d6 | 717 | 2.96 | 19,319 | 17.7 | 2.31 |
| `baseline` | 1,250 | 6.48 | 11,917 | 30.0 | 3.76 |
| 6f313d6 | 685 | 3.47 | 20,661 | 16.4 | 2.16 |
| `baseline` | 1,037 | 5.37 | 14,236 | 26.1 | 3.66 |
| 6f313d6 | 764 | 3.64 | 18,614 | 18.2 | 2.29 |

By the medians, CPU per append fell by 40% and throughput rose by 55%. The ranges do not overlap. A fourth closed loop of
6f313d6, in the row `main`, was worse: 783 µs and 17,823/s. bd1dc06 had 38% and 59%, so no gain since then is established.

The 2.96 R, and the 3.20 R of `main`, come from an R of about 240 µs; it was 193 to 212 µs in the other five runs. In µs,
`main` fell only from 785 to 766.

### Two outliers, repeated against 118c07d

On that machine, `file-drives` reached only 17% and 13% of fio's 5,718 MB/s (4,387 and 3,496 appends/s), and the p99 after
deleting 5% at once was 77.8 ms. To test for a regression, both rows ran alternately on a second machine, with the suite of
6f313d6 and 12,000 appends/s for the tails. Its host was contended at first, as the time that the virtual CPUs waited shows.
The first and last runs of `tails-mixed` were ended by the series' timeouts.

| Servers | CPU wait, s | Appends, `fleet` against fio | p99 at 85% / 30%, ms | p99.9, ms | p99 after the deletion, ms |
| --- | --- | --- | --- | --- | --- |
| 118c07d | 1,129 | 45%, 36% | | | |
| 6f313d6 | 638 | 46%, 36% | 42.0 / 9.9 | 73.7 / 22.3 | 16.6 |
| 118c07d | 102 | 55%, 28% | 14.2 / 7.0 | 24.3 / 11.8 | 14.0 |
| 6f313d6 | 5.1 | 64%, 46% | 6.7 / 4.4 | 9.7 / 7.4 | 7.1 |
| 118c07d | 0.5 | 56%, 46% | 10.5 / 3.6 | 17.7 / 12.9 | 9.2 |
| 6f313d6 | 0.3 | 59%, 42% | | | |

Neither outlier recurred, and neither is explained: their runs had CPU waits of only 0.7 and 2.3 s. The file drives of the two
commits do not differ measurably. The p99 of 118c07d at 85% was 10.5 ms here and 20.0 ms in its earlier run, so the fall
from 20.0 to 7.0 ms overstates the gain.

## The baseline against bd1dc06

`bench/compare closed-loop` ran alternately, in this order, on a dedicated virtual machine with 32 EPYC cores. Both sides
used the generator of bd1dc06.

| Servers | CPU per append, µs | In R | Appends/s | p99, ms | WA |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 1,330 | 5.20 | 9,924 | 47.6 | 3.57 |
| bd1dc06 | 819 | 3.58 | 15,766 | 25.9 | 2.28 |
| `baseline` | 1,307 | 5.79 | 11,193 | 33.3 | 3.96 |
| bd1dc06 | 767 | 3.31 | 18,180 | 21.0 | 2.30 |
| `baseline` | 1,458 | 6.78 | 9,798 | 40.4 | 3.92 |
| bd1dc06 | 877 | 3.77 | 15,677 | 24.6 | 2.34 |

By the medians, CPU per append fell by 38% and throughput rose by 59%. The ranges do not overlap. The host was contended
during the first run of `baseline`. Two of the three closed loops of bd1dc06 are below the peak rate of 16,806/s that
118c07d reached on another virtual machine.

### Runs that performance.md does not tabulate

| Row | Commit | Result |
| --- | --- | --- |
| `tails-mixed` | bd1dc06 | p99 2.42x (16.4 / 6.8 ms), p99.9 2.71x (29.4 / 10.9 ms), WA 2.14 |
| | bd1dc06 | p99 3.64x (18.2 / 5.0 ms), p99.9 4.18x (30.2 / 7.2 ms), WA 2.24 |
| `overload` | 118c07d | 99.4% (16,726 / 16,823/s), 1,759 MiB, longest wait 4.2 s, 178,765 503s, 3,237 timeouts |
| `appends`, 256 in flight | 118c07d | Random: 362 µs = 1.73 R, 40,345/s, p99 13.4 ms. Owner: 310 µs = 1.48 R, 47,129/s, p99 12.0 ms |
| `appends`, 512 in flight | 118c07d | Random: 363 µs = 1.79 R, 41,655/s, p99 25.6 ms |

### Figures that became worse

- At feea8e8, `tails-mixed` met its p99 target with 1.14x (7.7 / 6.8 ms, on a contended host), and `tails-expiry` with
  1.03x (4.4 / 4.3 ms). Both now miss it. Their load follows the peak rate, so it rose from 9,100 to 11,800 appends/s. We
  did not separate that from the changes to GC's pacing.
- At 7,200 appends/s, the p99 of `main` was 4.4 ms at 1bbee32 and 9.2 ms at 118c07d, in one run each. So the load is
  probably not the only cause.
- Under overload, the gateways' memory rose from at most 766 MiB at feea8e8 to 1,794 MiB; see [overload.md](overload.md).

## The baseline against 1bbee32

`bench/compare closed-loop` ran alternately, in this order, on a dedicated virtual machine with 32 EPYC cores. Both sides
used the generator of 1bbee32. [performance.md](../docs/performance.md) has the method and defines R.

| Servers | CPU per append, µs | In R | Appends/s | p99, ms | WA |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 1,299 | 5.66 | 10,115 | 73.7 | 3.72 |
| 1bbee32 | 855 | 4.02 | 17,088 | 21.0 | 2.36 |
| `baseline` | 1,138 | 5.77 | 13,084 | 29.4 | 4.22 |
| 1bbee32 | 831 | 4.14 | 17,761 | 19.5 | 2.39 |
| `baseline` | 1,229 | 5.77 | 12,050 | 29.7 | 3.72 |
| 1bbee32 | 814 | 4.02 | 17,800 | 20.5 | 2.48 |

By the medians, CPU per append fell by 32% and throughput rose by 47%. The ranges do not overlap. A fourth closed loop of
1bbee32, in the row `main`, was worse: 908 µs and 16,060/s.

## With and without round pacing

Three rows ran both at feea8e8, with round pacing, and at 1bbee32, without it.
They do not measure pacing: the virtual machines differed, and the first had a contended host (R was 235 to
253 µs against 213 to 219).

| Figure | feea8e8 | 1bbee32 |
| --- | --- | --- |
| `main` at peak | 13,023/s, 980 µs = 4.17 R | 14,923/s, 895 µs = 4.08 R |
| `appends`, random gateway | 529 µs = 2.09 R | 417 µs = 1.95 R |
| `appends`, owner gateway | 427 µs = 1.69 R | 360 µs = 1.69 R |
| GET; HEAD; DELETE; PUT, per second and core | 6,580; 13,101; 13,495; 8,788 | 6,908; 12,313; 11,122; 8,160 |

## The first figures

One run each, at f6a3d04 and dc7b3bc. `file-drives` is from [drive-write-path.md](drive-write-path.md).

| Row | Figure | Measured | Target |
| --- | --- | --- | --- |
| `main` | peak appends | 9,840/s | |
| | append p99 | 15.1 ms (p50 2.2, p99.9 23.3, max 42) | ≤ 25 ms: met |
| | append at peak | 1,261 us CPU = 6.50 R = 6.48 Rc (WA 3.80) | ≤ 3 R: missed |
| | append, closed loop | 1,127 us CPU = 5.81 R = 5.79 Rc (13,152/s, WA 3.79) | |
| `appends` | random gateway | 511 us CPU = 2.49 R = 2.50 Rc (28,351/s) | ≤ 1.5 R: missed |
| | owner gateway | 456 us CPU = 2.22 R = 2.23 Rc (31,479/s) | ≤ 1.15 R: missed |
| `tails-mixed` | p99, 85% / 30% full | 1.84x (6.5 / 3.6 ms) | ≤ 1.5x: missed |
| | p99.9, 85% / 30% full | 2.21x (12.0 / 5.4 ms) | ≤ 2x: missed |
| | write amplification | 3.49 | ≤ 3: missed |
| | GC bytes over the network | 5.58% | ≤ 10%: met |
| | p99, 5% deleted at once | 1.82x (11.9 / 6.5 ms) | ≤ 2x: met |
| `repair` | p99, during / before | 2.24x (9.7 / 4.4 ms) | ≤ 2x: missed |
| | time to three copies | 23.5 s (829 MB repaired) | |
| `trip-read` | one stream | 3.05 GB/s | ≥ 2 GB/s: met |
| | 64 KiB read | 40.1 us CPU = 0.20 R = 0.21 Rc | ≤ 0.6 R: met |
| | median first byte | 1.07 ms (max 25.2) | ≤ 10 ms: met |
| `objects` | 4 KiB GET against the best peer | 3.86x (5,466/s per core; seaweedfs 1,415) | ≥ 5x: missed |
| | HEAD against the best peer | 3.14x (8,959/s per core; seaweedfs 2,851) | ≥ 5x: missed |
| | DELETE against the best peer | 8.36x (8,556/s per core; seaweedfs 1,023) | ≥ 5x: met |
| | 4 KiB PUT against the best peer | 10x (6,515/s per core; minio 649) | ≥ 5x: met |
| `file-drives` | drive writes against fio, appends alone | 55% (1,890 of 3,465 MB/s) | ≥ 70%: missed |
| | drive writes against fio, `fleet` | 47% (1,636 MB/s, beside 577 MB/s of reads) | ≥ 70%: missed |
| `connections` | idle connection | 3.95 KiB (slow clients add 408 MiB) | ≤ 16 KiB: met |
| | p99, 15,000 / 500 vehicles | 2.13x (4.2 / 2.0 ms) | ≤ 1.2x: missed |
