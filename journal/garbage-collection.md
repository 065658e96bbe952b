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
ranges. Not tried: a smaller `gc_free_fraction`, fewer streams, copying closed trips whole.

## Admission

A write cannot be refused once it has an LSN, and free zone counts arrive one round trip late, so each thread has a
token bucket whose rate is its share of the headroom divided by a horizon. The first rule for "full" (the score
histogram shows under 1% of garbage) answered 507 on a cluster with 18% garbage, so it must now hold for 3 s.

Repair overshot its fill ceiling in the simulator (94.5% against 90%) because the live total lags by a second. It now
slows as it nears the ceiling, which was also lowered to 88%: garbage in a segment with two copies is worth collecting
only below two thirds live.
