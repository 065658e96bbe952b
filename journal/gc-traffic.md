# Default zone size, and GC's drive traffic

## Problem

The default local cluster is limited by its disk, which moves about 2.5 GB/s. With a write amplification (WA) of 3.5, an append costs 10.5 chunks of writes,
7.5 of GC's reads, and 1.15 of clients' reads. Floors, open segments and running evacuations take a number of zones that does not shrink with the target, so 512 zones
per target leave little garbage.

Unless stated, figures are single closed loops of `fleet` at 85% on the default shape, after a warm-up of one turnover. The machine and its disk were loaded, so WA is the reliable figure.

## Zone size

| Zone size | Zones per target | WA |
| --- | --- | --- |
| 4 MiB, in 0.3.0 on an [idle machine](benchmark-rows.md#baseline) | 512 | 3.47 to 4.38 |
| 2 MiB | 1,024 | 2.18 |
| 1 MiB | 2,048 | 2.04 |
| **1,040 KiB** | 2,016 | 1.88 to 2.01, in five runs or phases |

A zone of 1 MiB holds 15 chunks of 64 KiB, because of its header and their envelopes, and 5.5% of it stays empty. With 16 KiB more it holds 16. Records of 96 KiB, which large bodies
use, fill 93% of such a zone instead of 98%, so a cluster of large objects is full earlier.

`cluster up` takes the largest of 4 MiB, 2,064 KiB and 1,040 KiB that gives a target 1,000 zones and a gateway thread 3,000. A target's own default stays 4 MiB: it does not know the
cluster's shape, and a target that is added later must match the others.

## Range count and threads

Neither default changed. The balancer already allows one range per 85 segments, and more ranges than threads only with 300 each. A limit of 1,500 zones per range
would leave a third of the benchmark shape's threads without a range, where CPU is the limit. Smaller zones give each range that many without idling a thread.
A gateway's default is one thread already.

## Reading a victim once

All three targets read the same survivors from their own drives. Now one reads them, and appends them to the other two while it writes its own copy. That costs two chunks of network traffic per
survivor, so it applies only while every target's writes take 2 ms or more, which on an SSD means that they queue. If a link is the limit instead, the drives do not queue. One target that is much slower
than the others gets separate copies, because only those show which is late. The gateway supervises all three targets, so a silent one ends the copy as soon as before.

Variants alternated on one cluster with zones of 1,040 KiB, for two phases of 4 s each. About half of the copies were relayed, because the rule then
excluded suspected targets, and latencies that differed by 25 ms. It now allows both.

| GC's band; victims per group; evacuations per range | Relayed | Appends/s | WA |
| --- | --- | --- | --- |
| 0.8%; 12; 2 | No | 2,732; 3,201 | 1.91; 2.01 |
| **The same** | Yes | 3,483; 3,729 | 1.88; 1.98 |
| 2%; 12; 2 | Yes | 2,154; 3,688 | 2.05; 2.09 |
| 2%; 12; 4 | Yes | 3,076; 4,002 | 2.12; 2.15 |
| 2%; 32; 2 | Yes | 1,196; 1,294 | 5.51; 5.85 |
| 2%; 32; 4 | Yes; no | 949; 1,059, and 949; 540 | 7.0 to 7.1; 6.6 to 10.3 |
| 0.8%; 32; 4 | Yes | 2,746; 1,880 | 2.78; 3.20 |

The wrong guess was that small zones need larger groups, because appends waited in the throttle for 100 ms while deletes took 20. The disk was saturated, and the throttle only followed it.
Why groups of 32 triple WA was not established. Their outputs may exceed the drives' active zones, which seals them early.

**Not built.** A cache that merges the three targets' reads would depend on their timing. Slack in the benchmark shape was not changed: [more concurrency and a wider band](gc-pacing.md) had failed there before.

The random simulation's drives are too fast for this rule. With the threshold at 0, 190 seeds with faults, full clusters and upgrades passed. `RelayedCopyTest` covers the real one.

## Against 0.3.0

Three alternating runs of `bench/compare` on an idle virtual machine with 32 AMD EPYC cores. The new side is dfae3dbf, which has the release's other changes too, and a stale profile.

| Row | Version | Appends/s | WA | µs per append |
| --- | --- | --- | --- | --- |
| `default-cluster` | 0.3.0 | 1,431; 2,258; 1,771 | 3.07; 3.58; 3.49 | 1,152; 1,018; 1,074 |
| | New | 1,922; 1,502; 2,003 | 2.25; 2.26; 2.29 | 1,019; 1,080; 1,259 |
| `wide-default-zones` | 0.3.0 | 10,147; 9,185; 10,737 | 6.99; 8.15; 8.56 | 1,494; 1,668; 1,450 |
| | New | 13,681; 13,582; 13,142 | 2.86; 2.73; 2.70 | 1,073; 1,063; 1,100 |

**Both goals are missed.** `wide-default-zones` reaches 1.34 times 0.3.0, not 2.2, and is limited by CPU. `default-cluster` shows no gain in its rate, where the goal was 2.5 times, although WA fell by a third.
By calculation it now moves at most 1.5 GB/s, so on that disk something other than bytes limits it. Smaller zones need four times the headers, footers and resets, and a relayed copy adds a hop to the evacuation
whose duration paces the writes. Neither was measured apart there. The next step is that row with `--cluster zone-size=2064KiB`, and with separate copies.

That step was taken later, with the disk's counters, in phases of 3 s on an otherwise idle machine. The disk was 95 to 100% busy in every phase, and its speed varied with the host: between 0.6 and 2.8 GB/s of reads and writes.
The rate followed it, from 200 to 3,000 appends/s, so neither zones of 2,064 KiB (WA 2.3 against 1.9 in the warm-up), separate copies, GC at three times its rate, four evacuations per range nor the removal of the throttle showed a gain.
An append costs about 6 writes of 65 KB and 3 reads of 80 KB. Gateway threads were under 40% busy, so more threads or ranges cannot help. What remains is fewer requests: by the code, a zone takes five small writes besides its data.

## The disk's limit for this mix

On a Xeon machine, `default-cluster` reached 1,700 to 2,000 appends/s, and its appends waited about 100 ms in the throttle while the disk was 82 to 87% busy. The guess was that the latency of an evacuation limited it.
Variants alternated on one cluster, in three phases of 3 s each. Other jobs used the processors.

| Evacuations per range; GC's and the throttle's rates; band | Always relayed | Appends/s | WA | Disk writes, MB/s |
| --- | --- | --- | --- | --- |
| **2; 1x; 0.8%** | No | 1,993; 1,727; 1,835 | 2.0 to 2.2 | 790 to 870 |
| The same | Yes | 1,924; 1,851; 1,866 | 2.1 | 840 to 880 |
| 2; 1x; 1.6% | Yes | 1,929; 2,064; 1,754 | 2.0 to 2.3 | 840 to 1,020 |
| 4; 2x; 0.8% | Yes | 1,963; 1,696; 1,885 | 2.3 to 2.8 | 940 to 1,040 |
| 4; 2x; 1.6% | Yes | 2,465; 1,950; 1,775 | 2.2 to 2.6 | 990 to 1,120 |
| 6; 4x; 0.8% | Yes | 1,749; 1,380; 1,555 | 2.7 to 3.6 | 1,010 to 1,100 |

The guess was wrong. fio, with `O_DSYNC` on 12 files, shows why:

| Requests | Writes, MiB/s | Reads, MiB/s |
| --- | --- | --- |
| The cluster's mix: reads of 84 KiB, and writes of 336 KiB and of 4 KiB | 688; 846; 876 | 369; 452; 466 |
| Without the writes of 4 KiB | 968; 938; 998 | 516; 502; 533 |
| Writes of 1 MiB alone | 1,833; 1,777; 1,778 | |

**The cluster gets what fio gets for its requests.** Without any of a zone's five short writes it would gain 15%. An append moves 9.5 chunks: 3.2 of the log, 3.0 of GC's writes, 1.9 of its reads, 1.0 of clients' reads and 0.4 of the scrubber's.
Even at the disk's sequential rate that allows only 3,000 appends/s, so the goal needs less write amplification than 85% fill permits.
