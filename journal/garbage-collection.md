# Garbage collection and write admission

## Problem

At 85% fill GC writes more than clients do, and every percent of capacity that is neither live data nor collectable
garbage raises that. In the benchmark shape 2% of the capacity is 82 segments, which ingest and GC use in well under a
second, so a heartbeat is too slow to pace anything.

Figures marked "model" come from a chunk-counting simulation of 1,024 segments of 62 chunks, 87% live (85% plus
padding). "Real" ones are single `fleet` runs on 3 gateways and 6 targets with 12 GiB of memory drives, on a machine
with a load average of 30 to 80, so only their write amplification (WA) is meaningful. Changes listed together were
not measured apart.

## Victim score

Model, 3% of segments unavailable, one survivor stream, 100 open trips:

| Score | expiry | mixed | random |
| --- | --- | --- | --- |
| Greedy: `(1 - u) / u` | 1.23 | 3.21 | 4.08 |
| Times the age of the segment | 1.23 | 3.11 | 4.20 |
| Times the age of the data (first version) | 1.24 | 2.85 | 4.89 |
| **Times the square root of the age of the data** | 1.24 | 2.92 | 4.29 |
| `(1 - u)^2` over the recent death rate | 1.24 | 2.86 | 4.25 |

The death rate needs state per segment for 2% less. Greedy stays as `VictimPolicy::kGreedy`.

A second stream for chunks that survive twice was built and then removed (commits "Add GC, write admission, repair,
orphan collection and lifecycle expiry" and "Adapt the write throttle to GC's speed, and slow repair near its fill
ceiling"). It gives 2.84 instead of 2.92 in the model, but local copies need one open segment per stream and triple,
and the model charges about as much for that space.

## What failed on real processes

1. The first run ended with no free zone anywhere after 8 s at 85% (WA 6.6, 23% of copies remote). Standbys are bound
   to a drive long before they are written, and outnumber its free zones; each failed log round then took zones on the
   two other targets. Besides fixing the latter, replies now name nearly full drives, the log picks the standby with
   the most space, and survivors go to the drive with the most actual free zones: no errors, WA 4.8.
2. A closed loop always drove free zones to the point where GC accepted any victim (live fractions of 0.55 and 0.88 in
   the same 10 ms). Stretching the threshold down to the reserve, blending in the cluster's pressure, and the square
   root gave 4.2.
3. Wrong guess: that GC's latency caused the rest. With overlapped batches and an adaptive throttle, WA was 4.2 at
   saturation and 4.7 afterwards at 60% of that rate.
4. A dump of the segment tables showed the main cause: only 8.9% of the capacity was collectable garbage. Free zones,
   open survivor, log and checkpoint segments, and superblock zones took about 4%.

Model with the generator's 1,024 open trips and fast vehicles:

| Unavailable | expiry | mixed | random |
| --- | --- | --- | --- |
| 2% | 1.42 | 2.82 | 4.20 |
| 3% | 1.49 | 3.06 | 4.55 |
| 4% | 1.58 | 3.41 | 4.98 |
| 5% | 1.70 | 4.00 | 5.57 |
| Real | 1.71 | 4.3 | not run |

8% to 9% of GC's bytes crossed the network. With 12 targets, 6 ranges and 2 MiB zones, WA was 5.0 and the share 10%.
The model at 4% explains only part of the real figure; imbalance between targets is an untested guess for the rest.
Most of the unavailable space is per range (three reserved segments, up to six streams), so it shrinks with larger
ranges.

## Sorting data by lifetime

Trimming the reserves looked like the next step, but a second model (4,096 segments, 12 ranges with 4 triples each, 3%
free) showed that the order of the data matters more. Each row changes the first:

| Model | expiry | mixed | random |
| --- | --- | --- | --- |
| One victim at a time | 1.44 | 2.87 | 4.04 |
| 1% free | 1.32 | 2.46 | 3.49 |
| Greedy | 1.43 | 3.05 | 3.85 |
| A second stream for objects past the usual lifetime | 1.43 | 2.61 | 4.13 |
| With each log victim, copy one closed trip's chunks on that triple | 1.91 | 3.73 | 4.50 |
| The same for all its closed trips | 3.27 | 4.33 | 4.63 |
| Groups of exactly 8 victims, sorted by modification time | 1.61 | 2.17 | 3.62 |
| Groups of up to 8 with similar scores, sorted by trip | 1.42 | 2.40 | 3.59 |
| The same, sorted by modification time | 1.40 | 2.19 | 3.58 |
| Separate log segments for young and old trips | 1.24 | 2.75 | 3.78 |
| **The last two together** | 1.23 | 2.12 | 3.40 |

Real runs on the benchmark shape at 85%, on a quiet machine. Each variant ran once, not alternately, for one closed loop
and two windows of 4 s at 7,000 appends/s; ranges are over those. At 30% fill, p99 was 3.5 to 3.9 ms.

| Variant | Deletion | WA | Remote | p99 at 7,000/s, ms |
| --- | --- | --- | --- | --- |
| One victim at a time, with packed records and fewer triples | mixed | 3.13 to 3.47 | 1% | 13, 34 |
| Groups (c120a71, 3807d57); the host was contended | mixed | 2.19 to 2.64 | 1 to 5% | 11, 348 |
| Groups; one batch of 2 MiB at a time, not two of 4; a stronger placement gain | mixed | 2.32 to 2.54 | 2 to 5% | 4.7, 4.7 |
| Small batches, `gc_free_fraction` 1%, more concurrency (e161447, undone in c801b56) | mixed | 2.49 to 2.86 | 3 to 6% | 5.1, 29 |
| The same | random | 4.43 to 5.15 | 8 to 9% | 33, 22 |
| Groups | expiry | 1.41 to 1.46 | 0% | 4.4, 4.7 |
| e161447, with young and old trips logged apart (ca1df50) | expiry | 1.22 to 1.28 | 0% | 4.6, 4.4 |

Wrong guess: that fewer free zones would lower WA, as in the model. A group needs free zones before it frees any, so
groups shrank. With `random` deletion the cluster saturates at 9,800 appends/s, against 14,300, and tails are not flat.
At e161447, p99 was 5.3 ms while 5% of the data was deleted at once, and 4.2 ms during repair against 4.0 before it
(after a shorter warm-up).

The default small cluster has too few free zones for full groups. In closed loops on the loaded machine, `mixed` gave
4.40 before these changes, 4.18 with packed records, 3.51 with groups too, and 3.09 to 3.64 with later variants; `expiry`
gave 1.63 to 1.87. Doubling `gc_free_fraction` and throttling earlier gave 3.88 and 2.45. The final settings gave 3.31
and 1.53 at 2,500 appends/s; they were not run together on the benchmark shape.

## Designs that lost

| Design | Result | Code |
| --- | --- | --- |
| Copies through the gateway | Closed loop: 1,287 us of CPU per append, against 1,099 inside targets with the same batches. Every byte crosses the network four times | Added in 829ca67, removed in 0c03447 |
| Copying one closed trip whole per group | Small cluster, `mixed`: WA 3.42 against 3.24, and 7% remote against 5%. It leaves garbage in many segments that are not yet worth collecting | The same commits |
| Greedy, with groups | Small cluster: 3.62 against 3.55 for `mixed`, and 5.05 against 5.36 for `random` | Stays as `VictimPolicy::kGreedy` |

## A lost failure domain

After one of eight domains is lost at 85%, three eighths of the segments have two copies. Giving their survivors a third
gains space only below two thirds live, so ingest stalled after 6% to 16% of a turnover. Near the repair ceiling those
survivors now get two copies (d02ae39). The cost: if the lost target returns, its old copy is useless, and the data has
two copies until repair ends. That lost data in [a simulated run](simulation.md), so it now needs the target to be drained.

| 8 targets, 1 MiB zones, 16 KiB chunks | Live bytes replaced at the full rate | Afterwards |
| --- | --- | --- |
| 256 zones each | 28% (before: 6%) | About 40% of the rate at 51% replaced, 91% live |
| 1,024 zones each | 46% | A fifth of the rate at 56% replaced, 94% live |

Those figures had victims limited to 95% live, which strands one dead record in 32. The simulated scenario replaces 30%,
and passed with only 1 of 4 seeds; the others got 507 after 22% to 26%. With a limit of 97% it passed with 5 of 6, and the
sixth reached 28%.

A full turnover needs 97% plus 2% of record overhead, which no policy fits beside the reserves.

## Admission

A write cannot be refused once it has an LSN, and free zone counts arrive one round trip late, so each thread has a
token bucket whose rate is its share of the headroom divided by a horizon. The first rule for "full" (the score
histogram shows under 1% of garbage) answered 507 on a cluster with 18% garbage, so it must now hold for 3 s.

Repair overshot its fill ceiling in the simulator (94.5% against 90%) because the live total lags by a second. It now
slows as it nears the ceiling, which was also lowered to 88%: garbage in a segment with two copies is worth collecting
only below two thirds live.

## Pacing by pressure

The threshold came from a histogram of scores that heartbeats summed. It was a heartbeat old, so GC alternated between 10
and 200 MB in consecutive 2 s. After a split, one range's backlog also made every other victim look bad. A range now compares
its victim with the mean of the ranges' best scores, and that difference sets the pressure it needs (b63d819).

Single closed-loop `fleet` runs on 8 server cores: 4 gateways of 2 threads, 12 targets of 768 zones of 2 MiB, 84% full.
They were not alternated, the host's speed varied by 20%, and warm-ups were 1.2 to 2 turnovers.

| Variant | `mixed`: WA | Remote | µs per append | `random`: WA | Remote | µs per append |
| --- | --- | --- | --- | --- | --- | --- |
| Histogram | 2.88 | 9.3% | 750 | 4.55 | 6.5% | 1,191 |
| With twice the concurrency under pressure | 4.30 | 7.1% | 1,009 | 12.5 | 6.3% | 2,594 |
| Pacing by pressure, and a zone budget per range | 2.35 | 1.7% | 670 | 4.99 | 2.6% | 1,194 |
| Also resetting a failed first batch at once, and keeping nearly full targets | | | | 4.19 | 0.9% | 1,095 |
| Also larger groups, fewer at a time | 2.27 | 2.2% | 632 | 3.93 | 1.7% | 949 |

Wrong guess: that GC needed more concurrency. Its groups took the last zones and failed, and 5% of the capacity was in no
segment table, most likely as orphans of those failures.

At 7,000 appends/s, starting at a pressure of 0.35 instead of 0.25 lowered WA from 4.20 to 3.89 (`random`, with a smaller
step per evacuation) and from 2.47 to 2.20 (`mixed`, with lower watermarks too, which were not kept). With `random` that
rate saturates these cores: p99 was 83 ms, against 9.6 ms at 30% fill. Each unit of WA cost 67 µs per append, of which 45
were on targets. The profile is flat apart from checksums (5.6%) and copies (4.7%). Point lookups in the memtable no longer
search for the next key, and a survey looks an object up once per run of chunks; neither gain was measured.

Open: a full cluster of 4 kB objects with 1,000-byte keys [uses up its reserve](full-cluster-deletes.md). Counting the keys of
the move records in a victim's cost did not prevent that, and was not kept.

## Tails with the larger groups

`tails-mixed` at 11,800 appends/s missed its target after GC got more concurrency, larger groups and a later start. A trial restored
five constants together: two evacuations per range instead of eight, concurrent batches above a pressure of 0.7 instead of 0.5, a typical
pressure of 0.25 instead of 0.35, a spare zone share of 0.67 instead of 0.9, and a zone budget factor of 1 instead of 2.

| Three alternating runs | p99 at 85% full, ms | Ratio to 30% full | WA |
| --- | --- | --- | --- |
| 7d10ccb | 12.5, 7.6, 21.0 | 3.7, 2.1, 6.4 | 2.26, 2.15, 2.24 |
| The trial | 9.7, 10.1, 7.5 | 2.8, 3.0, 2.2 | 2.15, 2.36, 2.13 |

Its median lies inside the other's range, it still misses 1.5, and it was not tested under faults, so it is not kept.

## The cause of the tails: an oscillation

A temporary build traced every write, round, loop iteration, evacuation and pressure sample, on 10 server cores with 8 targets
at 7,000 appends/s. The pressure swung between 0 and 0.8 or more, twice a second. GC was idle for about half of the time and copied at
three times its mean rate otherwise. The slowest append per 10 ms took 6 ms in the idle phases and 20 to 100 ms in the others, and the
write throttle acted only at the highest peaks.

An evacuation takes zones before it frees any. That raises the pressure, which all ranges share, so the first evacuation started those
of every other range, and they then freed too much together. `EvacuationPacer` makes the pressure set a rate instead: a range keeps
its recent rate at the usual pressure, and doubles it for each 0.25 more.

Variants alternated every 3 s on one cluster of the benchmark shape at 85% and 14,000 appends/s, on an otherwise idle machine. Each
cell has two runs. A third was disturbed by the host in both series (p99 of 79 to 170 ms in every variant). At 30% full, p99 was 3.6 to 5.4 ms.

| Variant | p99, ms | p99.9, ms | WA | µs per append |
| --- | --- | --- | --- | --- |
| No pacing | 20.0, 18.2 | 30.0, 27.6 | 2.26, 2.28 | 870, 846 |
| **Pacing** | 9.1, 10.0 | 12.5, 14.0 | 2.24, 2.25 | 855, 851 |
| 0.4 per doubling; concurrent batches only above a pressure of 0.8, as in all rows below | 9.5, 9.6 | 14.3, 14.3 | 2.31, 2.29 | 861, 859 |
| A typical pressure of 0.5 | 9.0, 8.6 | 13.3, 12.3 | 2.15, 2.25 | 842, 844 |
| Batches spaced by 200 µs per record | 11.1, 10.0 | 19.5, 15.5 | 2.29, 2.32 | 869, 864 |
| The same with batches of 1 MiB | 10.0, 10.8 | 14.5, 17.7 | 2.34, 2.32 | 888, 873 |
| Second series: 0.3 per doubling, a typical pressure of 0.45 | 8.1, 7.9 | 11.5, 11.4 | 2.17, 2.16 | 828, 827 |
| Rounds paced only above 1.2 ms | 8.6, 7.9 | 14.0, 11.4 | 2.16, 2.19 | 856, 858 |
| Surveys in steps of 16 lookups, scans in steps of 128 segments | 7.5, 7.9 | 10.8, 12.2 | 2.18, 2.17 | 829, 833 |
| `sched_yield` between a target's copy batches | 9.0, 8.4 | 13.2, 11.9 | 2.26, 2.23 | 848, 837 |
| A sleep of 400 µs between them | 7.9, 8.3 | 11.3, 11.8 | 2.29, 2.32 | 855, 864 |
| Scheduler slices of 500 µs | 7.9, 8.3 | 11.4, 11.9 | 2.16, 2.13 | 823, 823 |
| Young and old trips in one log segment | 7.0, 7.3 | 9.7, 10.6 | 2.22, 2.13 | 792, 794 |

Only the pacer is kept. A higher typical pressure gains about 2% of WA, and leaves less room before the write throttle.

The last row suggested a gain from putting both log segments on the same triple, so that their rounds share system calls. Three
clusters ran at the same time on the same 11 cores, in closed loops with `expiry`. In four intervals, one segment cost 755, 734, 758 and
748 µs per append at a WA of 1.67; two cost 782, 721, 783 and 763 at 1.55; and two in runs of up to eight segments per triple cost 782,
750, 796 and 774 at 1.54. So the runs were dropped. Two segments stay: they cost 2% of CPU at saturation and save 7% of the drive writes.

The drop of throughput 2 s after a gateway's failure, in the failover plot, is the balancer. In a repetition, the controller's log showed
a change of five ranges that ended 1.9 s after the kill, where the drop began.

## What remains of the tails

Trips grow with the live data, so reads at 85% full are 2.8 times as long as at 30%. A control at 30% had trips of the same length
(`--open-share 0.47`). Append p99 in ms at a0ed8e4, on the benchmark shape at 14,000 appends/s:

| 30% full | 30% full, long trips | 85% full |
| --- | --- | --- |
| 7.0, 3.7, 4.0 | 5.9, 6.3, 5.3, 5.3, 5.6, 5.3 | 9.2, 9.2, 8.8 |

So longer reads cause a factor of 1.4 in the medians, and GC 1.7. In the trace, the median of the slowest append per 10 ms rose steadily
with the records copied in the surrounding 20 ms: 4.6 ms with none, 6.3 ms with 200 to 300, and 8.4 ms with over 600. No write waited
for a standby segment, and none was hedged. Gateways and targets share the cores, so the copies lengthen the queue at every hop.

| Attempt at the reads' share, three runs at 85% | p99, ms | µs per append |
| --- | --- | --- |
| Unchanged | 8.4, 8.3, 7.8 | 844, 852, 833 |
| A socket yields after 512 KiB instead of 2 MiB | 8.3, 13.4, 8.3 | 839, 869, 831 |
| After 256 KiB | 7.9, 8.6, 7.7 | 852, 874, 849 |
| Two read batches of 512 KiB instead of three of 1 MiB | 7.8, 7.9, 7.4 | 849, 858, 831 |
| One of 1 MiB | 7.4, 7.4, 7.4 | 853, 862, 844 |
| One of 512 KiB | 7.2, 7.9, 7.4 | 852, 863, 855 |

A tenth of the p99 does not justify serializing a reader's round trips, so none is kept. Copies on a thread of idle priority were not
tried. In this series, p99 at 30% varied from 4.0 to 10.2 ms after a short warm-up. The first accesses to the heap's huge pages are an
untested explanation.

## Production's geometry

`bench/write_amplification_model` runs the product's footprints, age classes, victim scores and victim groups for one range: 4,452 segments of
1 GiB on 46 triples, 870 open trips of 1 to 2 GB, 85% fill and 1.6% free zones. It omits small objects, the index, the pressure of
single targets and faults. These are single runs of five or eight turnovers, after as many of warm-up.

| Deletion | Block size | Records per group of victims | Write amplification | Of which padding |
| --- | --- | --- | --- | --- |
| `expiry` | 4,096 | 65,536 or **140,000** | 1.28 | 0.06 |
| `mixed` | 4,096 | 65,536: four victims | 2.83 | 0.07 |
| `mixed` | 4,096 | **140,000**: eight | 2.35 to 2.37 | 0.07 |
| `mixed` | 4,096 | 600,000: 32 | 2.29 | 0.07 |
| `mixed` | 512 | 65,536 | 2.08 | 0.01 |
| `random` | 4,096 | **140,000** | 4.39 | 0.09 |

The record limit, which small zones never reach, had halved the groups. Padding costs far more than its own bytes: it occupies 6% of each
log zone, which leaves less garbage, so 512-byte blocks save 0.75 and not 0.06.
