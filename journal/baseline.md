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
