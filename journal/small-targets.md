# Many small targets

## Problem

The row `wide` has 128 zones per target. At 85% fill, 109 are live, 7 are below the data floor, and about 3 are the superblock and open segments.
Every further free zone takes about a seventh of the garbage. After GC began to fill whole outputs, write amplification (WA) was far above that of 0.1.0.

All runs have half of that row's size: 8 gateways of one thread and 48 targets. Each figure is one run.

## In the simulator

256 KiB zones, PUTs of 10 kB at 2,000/s, half of them replacing the oldest object and half a random one. The driver was not committed.

| Variant | WA | Live zones per target |
| --- | --- | --- |
| Before | 17.2 | 92 to 117 |
| Standbys ranked up to 20% free, not 5% | 17.8 | 82 to 118 |
| And a surplus unit of 1 zone, not 8 | 13.5 | 93 to 115 |
| And all triples from one layer | 9.5 | 103 to 110 |
| And floors 2 zones lower, and GC's band 1 lower | 6.9 | 104 to 109 |
| **The first three, with other layers only for a target that is too empty** | 9.7 | 103 to 111 |
| The same without the ranking | 13.0 | 99 to 111 |
| The same with 49 targets in 8 domains | 12.6 | 95 to 116 |
| The chosen variant on a later commit | 12.1 | 94 to 114 |
| **And a victim over 80% live needs matching pressure** | 8.8 | 101 to 111 |

The first guess was that the floors set WA. But the fullest targets did: overlapping triples cannot be weighted so that all fill evenly.
The number of layers now follows the target's size, so production's is unchanged. A small target has fewer repair sources, and little to repair.
Lower floors were not adopted, because the [model](zone-classes.md) does not cover them.

## Real processes

`fleet`, 3 MiB zones, eight server cores, on a shared host. Only 0.1.0 had PGO.

| Version | Closed loop, appends/s | Its WA | WA at 2,500/s | p99 at 2,500/s, ms |
| --- | --- | --- | --- | --- |
| 0.1.0 | 4,277 | 7.2 | 8.8 | 8 |
| Before | 4,069 | 12.3 | | |
| Even filling | 4,983 | 12.1 | 18.3 | 16 |
| The same with floors 2 zones lower | 5,320 | 8.7 | | |
| The same with 2 evacuations per range, not 4 | 5,384 | 9.8 | | |
| The same without substitutes for a borrowed output | 5,221 | 12.9 | | |
| **Even filling, matching pressure, 2 evacuations and earlier pacing** | 5,189 | 10.5 | 11.2 | 100 |

The closed loop reaches 1.2 times 0.1.0, where the goal for the peak is 1.7. At saturation half of GC's outputs are still borrowed, since a target has one
zone between its data and overflow floors. The p99 of the last run was not investigated, and no peak under a latency limit was measured.
