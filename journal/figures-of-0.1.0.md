# The figures of 0.1.0

These runs were in the manual of that version. [docs/performance.md](../docs/performance.md) has the current figures.

## Capacity after a loss

GC continues without a target that is down, slow or lost, but new data puts all three
copies on the other targets. They fill up as the data turns over, and GC slows down. Writes beyond its rate get 503, and 507 once
little garbage is left. Deletes, or a single empty target, end the 507s within seconds. Near 90% fill, a write
can still wait for over 10 s, above all a large one.

After the loss of one of eight failure domains at 85% fill, three copies of all data need 97% of the others. `fleet` in a closed
loop, on 14 cores with 1,024 zones of 4 MiB per target, then reached these rates in single runs:

| Bytes written since the loss, in turnovers | 0 | 0.5 | 0.8 | 1.0 |
| --- | --- | --- | --- | --- |
| `mixed`, appends/s | 13,300 | 6,400 | 2,500 | 1,700, with no refusal |
| `expiry`, appends/s | 20,200 | 14,500 | 1,300 | 507 from 0.85 on |

With zones that small, 97% does not fit beside the record headers and reserves. With 1 GiB zones it fits by calculation, at a
write amplification of about 5 for `expiry` and 19 for `mixed`; see [journal/lost-capacity.md](lost-capacity.md).

## Measured waits

The longest wait of any request in each of 20 trials, from `bench/failover.py`: 4 gateways of 3 threads, 12 targets of 4
drives, 3 etcd members, default settings, and `fleet` at 30% full. Rows with 1 GiB drives had 4,000 appends/s, with two or three
clusters on 32 cores. The others had 1,000 appends/s on 10 shared cores.

| Fault | Drives | Median | Maximum | Goal |
| --- | --- | --- | --- | --- |
| One target killed | 1 GiB, memory | 21 ms | 50 ms | 250 ms |
| One target paused | | 62 ms | 87 ms | 250 ms |
| Two targets killed (21 trials, alone on 32 cores) | | 23 ms | 27 ms | 250 ms |
| Two targets paused (likewise) | | 65 ms | 113 ms | 250 ms |
| Gateway killed | | 41 ms | 47 ms | 1 s |
| Gateway paused | | 1.15 s | 1.36 s | 2 s |
| A gateway, two targets, the active controller and the etcd leader paused | | 5.3 s | 6.2 s | 10 s |
| The same, killed | 256 MiB, memory | 2.1 s | 2.9 s | 10 s |
| Gateway cut off | 256 MiB, files on tmpfs | 1.19 s | 1.38 s | 2 s |

These limits need enough CPU for the offered load. On four cores that other clusters saturate, the trials with two killed
targets had waits of up to 8.4 s, without a failover.

### On separate machines

The audit and `fleet` at 250 appends/s ran together on 20 virtual machines: 4 gateways, and 12 targets in 6
failure domains with 9 GiB of file drives. That load replaces the data in under three minutes. No run lost data or
returned stale or wrong bytes. [journal/independent-check.md](independent-check.md) has each run and its commit.

| Fault | Fill | Longest wait |
| --- | --- | --- |
| Power losses, pauses, partitions, clock offsets, wiped drives, and slow disks and links, on up to four machines at once | 75 to 86% | 8.0 s |
| Power loss on every server, counted from the restart | 83%, 84% and 85% | Reads resumed in about 2 s. Writes 4.0 s, **31 s and 22 s** |
| One failure domain cut off for 30 s, in an earlier version | 83 to 88% | 6.6 s in the last two of three runs |
| Two targets and a gateway destroyed; the targets replaced after about 60 s and 105 s | 81%, rising to 91% | Reads 1.8 s. Writes **20.5 s and 15.4 s** in two runs |
| Gateway failovers and power losses on a full cluster, counted likewise | 92 to 93% | Reads and deletes 1.7 s. Writes got 507 until 2 s after deletes began |

All waits over 11 s, except on the full cluster, were of bodies of 2.7 MB or more. GC throttled them, and the client sent them
again after each timeout of 1.5 s. Give large uploads a longer timeout.

## Failover of a large index

A new owner serves once it has read a range's manifest, block directories and log tail. Index blocks load on demand, and the rest
load in the background, starting one second later. `bench/large_failover.py` measures both times.

```sh
cmake --build --preset release --target zonestore large_failover
bench/large_failover.py --objects 30000000 --faults kill pause     # about 20 GiB of memory
```

### Method

1. `large_failover load` writes 32 closed ranges straight to the targets in the real formats, and installs their roots. They hold
   the small objects, with 50-byte keys, and 42,000 open trips. A trip has one chunk per 25,000 objects: 12,000 at 300 million.
2. Every gateway but one is drained, so that one owns and loads every range.
3. `large_failover trial` appends to each range until it writes a checkpoint, then 7,400 more records. The bound is 8,192.
4. It sends 8,300 appends/s and reads a random object from every range each 20 ms, through the other gateways, and kills or pauses
   the owner.
5. When every index is loaded again, it reads back every appended chunk and each sampled trip. Any wrong byte or size fails the run.

The dataset differs from real data in these ways:

- **Only a sample has payloads:** one object in 1,000, one whole trip per range, and everything that the trial appends. The other
  chunks are complete index entries that name records which do not exist, so reading them fails. 800 million real records would
  need several hundred GB. Their segments count as full, so GC leaves them alone; `--lose-target` checks that they are repaired.
- Chunks have 64 bytes, and the MD5 and CRC32 of a small object are hashes of its key.
- Each loaded index is one run. The trial adds a few small ones.

### Results

64 virtual machines with round trips of 2 to 3 ms through tunnels: one 8-core owner, 12 three-core survivors, 50 one-core targets with
file drives, and one for etcd and the controller. Their speeds vary. Each row is the latest trial.

| Objects | Owner's memory | Fault | Every range has answered | Longest append | Every index loaded | Median tail |
|---|---|---|---|---|---|---|
| 3 million | 0.3 GiB | Kill | 0.62 s | 0.67 s | 0.8 s | 7,550 records |
| | | Pause | 1.49 s | 1.62 s | 1.8 s | 7,550 |
| 30 million | 2.0 GiB | Kill | 0.51 s | 0.58 s | 4.7 s | 7,620 |
| | | Pause | 1.50 s | 1.53 s | 5.1 s | 7,640 |
| 300 million | 19 GiB | Kill | 0.53 s | 0.75 s | 16 s | 7,530 |
| | | Pause | 1.60 s | 1.74 s | 19 s | 7,500 |

A pause includes about 1.1 s of failure detection. The rows for 3 million are from an earlier version. At 30 million, cold ranges had
merged to 17 and 21 before the trials. Planned changes during a trial shorten some tails: about a third of them at 30 million, and at
300 million 2 of 33 in the kill and 8 of 34 in the pause.

### On separate machines

300 million objects need about 20 GB on the owner, 2 GB on each of 12 survivors, and 60 GB on the targets.
Deploy a cluster without any bucket or TLS for S3, with a configuration file that has the access key. Then:

```sh
DATASET="--config zonestore.toml --objects 300000000 --chunks-per-trip 12000"

zonestore drain --config zonestore.toml "$SURVIVOR"         # for each gateway but the owner
large_failover load $DATASET --part "$INDEX" --parts 32     # for INDEX from 0 to 31, on any machines

# On the owner's machine. Afterwards, kill the owner if it is paused, and start it again for the next trial.
large_failover trial $DATASET --victim "$OWNER" --pid "$OWNER_PID" --fault kill --timeout 500
```

A loader is one thread, and builds a range of 10 million objects in about 30 s. A part that fails can be run again. The trial prints
one line of JSON. Each survivor logs `replayed record_count=` for its ranges. The tails are short if `tail_fill_s` approaches 30 s,
when age starts a checkpoint.

## The index alone

```sh
cmake --build --preset release --target index_benchmark
build/release/bin/index_benchmark objects 10000000         # date, vehicle and id in a 50-byte key
build/release/bin/index_benchmark random-objects 10000000  # 50 random hexadecimal digits
build/release/bin/index_benchmark trips 12000              # 1,300 interleaved trips of 12,000 chunks
```

It checkpoints every 20,000 operations, to a block store in memory.
The figures are single runs on one core of a 32-vCPU AMD EPYC virtual machine with a load average of 20 to 60, so the times
are pessimistic.

| | `objects` | `random-objects` | `trips` |
|---|---|---|---|
| Resident bytes per object or chunk | 63.4 | 75.9 | 4.5; 3.3 after GC |
| Index time of a PUT or an append | 6.1 µs | 6.2 µs | 1.4 µs |
| Checkpoint and merge time per PUT or append | 6.9 µs | 6.7 µs | 0.7 µs |
| Index bytes written per PUT or append | 469 | 549 | 44 |
| GET (object and up to 256 chunks) | 9.8 µs | 11.8 µs | 34 µs |
| Scan of 1,000 keys | 0.33 ms | 0.32 ms | 7.5 ms |
| GC copy of a chunk | | | 5.9 µs |
| Deletion of a trip | | | 0.30 ms |
| `open_runs`, without I/O | 10 ms | 12 ms | 0.6 ms |
| `load_all_blocks`, without I/O | 3.3 s | 3.6 s | 0.65 s |
| Background step, p99 | 0.31 ms | 0.31 ms | 0.11 ms |

## 48 gateways and 320 targets with small zones

Each figure is one run.

### On one machine

`bench/production_shape.py` starts the shape as 374 processes with 15 GiB of memory drives, applies 1,000 appends/s,
injects faults and checks the history. It takes a minute on 32 cores.

| Fault | Longest wait |
| --- | --- |
| A gateway is killed; paused | 0.24 s; 1.1 s |
| A gateway, two targets, the active controller and the etcd leader are paused | 5.3 s |
| A failure domain of 40 targets is paused | 0.11 s |
| Two targets restart empty | 0.02 s |

The simulator's `LargeRangeTest` fails over, repairs and empties a range of 5,500 segments, as many as in production.

### On separate machines

Gateways had four virtual cores and two threads. Targets had one core and 12 memory drives of 128 MiB with 2 MiB zones,
in eight failure domains. Each gateway had a two-core load generator, in a closed loop over random gateways. The network
had a 2 ms round trip and ran through tunnels, which took three quarters of a gateway's CPU time. Processors differ by
up to a factor of two. Bare TCP is `bench/roofline.cc` over the same hops.

| Per gateway | 6 and 40 | 48 and 320 | Ratio (target 85%) | Against bare TCP (target 70%) |
| --- | --- | --- | --- | --- |
| Appends of 64 KiB | 1,167/s | 791/s (38,000/s in all) | 68%: missed | 76% and 75%: met |
| Bare TCP | 1,537/s | 1,059/s | 69% | |
| Reads of whole trips of 32 MiB | 235 MB/s | 179 MB/s (8.6 GB/s) | 76%: missed | 76% and 81%: met |
| Bare TCP | 308 MB/s | 221 MB/s | 72% | |
| Main job at 85% full | 697/s | 560/s (27,000/s) | 80% | |

Appends and reads lose as much as the network does; their rows are from an earlier version. The main job's rate is that
before the first fault. Over the runs with faults, its write amplification was 4.2 and 4.1, its p99 at saturation 0.6 and
1.0 s, and 20% and 8% of GC's bytes crossed the network.

**400,000 appends/s to 2 million open trips: missed.** Chunks of 2 KiB with owner routing reached 264,000/s from 2.4
million vehicles, with a p99 of 0.45 s and a longest wait of 1.5 s. One attempt in 25 got a 503. Each gateway's machine
passed 30,000 packets/s, and its tunnels took 60% of its CPU time. Six gateways reached 11,000/s each, twice as many.

| Keys of a new bucket, on 48 gateways | All gateways in use after | Busiest / mean load (target 1.25) |
| --- | --- | --- |
| Vehicle first | 11 s | 1.07 to 1.15 after 14 s |
| Date first (an earlier version) | 16 s | 1.10 to 1.21 |
| Ascending, with trips of tens of minutes | 5 s | 1.09 to 1.18 after 25 s |

At saturation the balancer moves load away from slow gateways, so in the main job that ratio was 1.2 to 1.6.

#### Faults during the main job, at saturation and 85% full

| Longest wait | 6 and 40 | 48 and 320 | 48 and 320, without balancing by backlog |
| --- | --- | --- | --- |
| No fault, while filling | 1.4 s | 5.0 s | **25.5 s** |
| No fault, at 85% | 1.9 s | 3.1 s | 8.8 s |
| A gateway is killed, and restarts after 8 s | 1.9 s | 3.7 s | **11.3 s** |
| A gateway is paused for 8 s | 1.6 s | 6.4 s | **11.5 s** |
| Targets are killed and repaired: one of 40, two of 320 | 1.3 s | Not run to the end | **13.6 s** |
| A failure domain is cut off for 30 s | 3.3 s | Not run | 7.5 s |
| After its return | 3.5 s | Not run | **15.8 s** |

The histories of the first and last columns are linearizable, the latter with 7.3 million requests, and their audits read
every object. In the last column 491 requests waited over 10 s, nearly all for a few saturated owners. The middle column
is a run of two minutes with the fix for those. Its clients saw no error, but its audit and history check did not finish.
While the domain was cut off, appends fell gradually from 23,000 to 14,000/s, and none got a 507.

The audits, with 64 concurrent reads per gateway, saturated the links and caused 9 and 11 failovers and a wait of 6.4 s. They
ran without the limit on read bytes in flight, which prevents such failovers in the simulator
and has not been measured on these machines.

| Repair under that load, after the grace period of 20 s | Half of the segments | 90% | 98% |
| --- | --- | --- | --- |
| One of 40 targets (510 segments) | 2 s | 5 s | 17 s |
| Two of 320 targets (1,170 segments) | 4 s | 11 s | 19 s |

Those runs had one repair slot on each gateway thread, and a target holds segments of about as many ranges at either size.
Ranges now share the slots of all threads. In the simulator, that makes repair over three times as
fast on 192 targets as on 48. It has not been measured on machines.

#### 1,024 processes

The same machines ran 384 gateways of one thread and 640 targets, with each of two controllers on a one-core machine. The
load was 28,800 appends/s of 4 KiB through random gateways. No request failed or waited over 10 s, and the history is
linearizable.

| Measure | Result |
| --- | --- |
| From the first election until every node is up | 13 s |
| Packets at the active controller's machine, etcd's included | 1,700 to 2,900/s; 7,200/s while the nodes register |
| CPU of that machine; of the controller itself | 35 to 57%; 12 to 23% |
| Eight gateways are killed | Longest wait 1.6 s |
| Eight gateways are paused | Declared down within 1.4 s. Longest wait 2.5 s |
| Eight gateways and the active controller are killed | Longest wait 6.9 s |

The new bucket's split into 383 ranges saturated the gateways' machines with new connections. It caused 46 failovers and a
wait of 5.2 s. Later rounds that changed about 200 ranges at once caused waits of up to 5.9 s. Such rounds now stop at about
32 ranges unless a thread has twice the mean load, and an opening range asks only 64 targets at a time for its root sequence.
Neither has been measured on these machines. Nor has this version run on 1,000 separate machines.

The simulator's `ControlPlaneTest` runs 1,000 nodes with 4,000 packets/s for each controller, etcd's excluded. They use
1,800/s. A killed gateway fails over within 0.3 s, a paused one within 1.6 s, and one that is paused together with the
controller in 3.9 s. With only 1,200 or 300 packets/s, no node is declared down and no write is delayed.

## Throughput, cost and latency

On a virtual machine with 32 AMD EPYC cores, over loopback, with default settings and memory drives unless stated. Each
row is one run at 6f313d6, except that `file-drives` is the median of three on a second such machine. The peers ran earlier, on
the same CPU family. [Repeated runs](baseline.md) of the closed loop differ by up to 16%.

| Row | Figure | Measured | Target |
| --- | --- | --- | --- |
| `main` | peak appends | 17,116/s (1,070/s per server core) | |
| | append p99 | 20.2 ms (p50 5.7, p99.9 29.4, max 47) | ≤ 25 ms: met |
| | CPU per append at peak | 766 µs = 3.20 R = 3.28 Rc (WA 2.29) | ≤ 3 R: **missed** |
| | CPU per append, closed loop | 783 µs = 3.27 R = 3.36 Rc (17,823/s, WA 2.18) | |
| `appends` | CPU, random gateway | 368 µs = 1.89 R = 1.96 Rc (37,417/s, p99 7.3 ms, WA 1.01) | ≤ 1.5 R: **missed** |
| | CPU, owner gateway | 312 µs = 1.60 R = 1.66 Rc (44,025/s, p99 6.4 ms, WA 1.01) | ≤ 1.15 R: **missed** |
| `tails-mixed` | p99, 85% / 30% full | 2.00x (7.0 / 3.5 ms) | ≤ 1.5x: **missed** |
| | p99.9, 85% / 30% full | 2.20x (12.4 / 5.6 ms) | ≤ 2x: **missed** |
| | write amplification | 2.26 | ≤ 3: met |
| | GC bytes over the network | 0.03% | ≤ 10%: met |
| | p99, 5% deleted at once | 11.1x (77.8 / 7.0 ms) | ≤ 2x: **missed** |
| `tails-expiry` | p99, 85% / 30% full | 1.63x (4.8 / 2.9 ms) | ≤ 1.5x: **missed** |
| | p99.9, 85% / 30% full | 1.60x (7.2 / 4.5 ms) | ≤ 2x: met |
| | write amplification | 1.29 | ≤ 1.3: met |
| | GC bytes over the network | 0.20% | ≤ 10%: met |
| `tails-random` | p99, 85% / 30% full | 2.76x (9.7 / 3.5 ms) | ≤ 1.5x: **missed** |
| | p99.9, 85% / 30% full | 1.23x (14.6 / 11.9 ms) | ≤ 2x: met |
| | write amplification | 3.83 | |
| | GC bytes over the network | 0.08% | ≤ 10%: met |
| `repair` | p99, during / before | 1.17x (5.6 / 4.8 ms) | ≤ 2x: met |
| | time to three copies | 23.4 s (788 MB repaired) | |
| `overload` | goodput / closed loop | 122% (23,722 / 19,515/s; 34,232/s offered) | ≥ 90%: met |
| | gateway memory | 962 MiB before; 1,942, 1,952 and 1,956 MiB during | |
| | longest wait | 2.3 s (37,379 503s and 1,459 timeouts, which were retried) | |
| | range failovers | 0 | 0: met |
| `failover` | longest wait | 167 ms | ≤ 1 s: met |
| `trip-read` | one stream | 2.70 GB/s | ≥ 2 GB/s: met |
| | CPU per 64 KiB read | 39.2 µs = 0.19 R = 0.19 Rc | ≤ 0.6 R: met |
| | median first byte | 0.84 ms (max 1.1) | ≤ 10 ms: met |
| `objects` | 4 KiB GET against the best peer | 6.37x (8,637/s per core) | ≥ 5x: met |
| | HEAD against the best peer | 5.42x (15,578/s per core) | ≥ 5x: met |
| | DELETE against the best peer | 14.7x (15,913/s per core) | ≥ 5x: met |
| | 4 KiB PUT against the best peer | 14.5x (10,612/s per core) | ≥ 5x: met |
| `list` | LIST of 1,000 against the best peer | 15.7x (744/s per core) | ≥ 5x: met |
| `file-drives` | drive writes against fio, appends alone | 59% of 5,460 MB/s; 66% with reads (15,042/s, p99 83 ms, WA 1.09) | ≥ 70%: **missed** |
| | drive writes against fio, `fleet` | 42%; 58% with reads (10,083/s, p99 133 ms, WA 1.10) | ≥ 70%: **missed** |
| | against fio with the same requests | 84% for appends alone, 76% for `fleet` | |
| `connections` | idle connection | 2.13 KiB (slow clients add 46 MiB) | ≤ 16 KiB: met |
| | p99, 15,000 / 500 vehicles | 1.13x (1.6 / 1.4 ms) | ≤ 1.2x: met |
| `tls-reconnects` | 15,000 handshakes and appends | 7.34 s (median 6.4 s, no retry, 3,750 µs of CPU each) | |
| | range failovers | 0 | 0: met |
| `tls` | CPU per append | 873 µs = 4.44 R = 4.38 Rc (15,897/s, WA 2.32) | |
| `signed-payloads` | CPU per append | 812 µs = 4.00 R = 4.22 Rc (17,449/s, WA 2.39) | |
| `4k-blocks` | CPU per append | 945 µs = 4.72 R = 4.99 Rc (14,971/s, WA 3.59) | |
| `large-zones` | CPU per append, one thread at 12.5% full | 235 µs = 1.10 R = 1.15 Rc (7,120/s, WA 1.12) | |

Some figures vary widely between runs:

- R was 239 µs around `main` and about 200 µs around most rows. With the latter, `main` would cost 3.8 R.
- Two more runs of `tails-mixed` gave 1.51x and 4.26x for p99, and 1.32x and 3.31x for p99.9. The second had a contended host.
- `tails-random` meets its p99.9 target only because its reference was twice that of the other two rows.
- `file-drives` ranged from 46 to 64% and from 36 to 46%. A fourth run, on the first machine, gave 17% and 13%; the cause is not
  established.

| Peer | Server CPU per 64 KiB PUT | 4 KiB GET/s per core | HEAD | DELETE | 4 KiB PUT | LIST of 1,000 |
| --- | --- | --- | --- | --- | --- | --- |
| MinIO | 1,992 µs = 8.69 R | 1,354 | 1,697 | 632 | 731 | 5.3 |
| SeaweedFS | 3,556 µs = 15.9 R | 1,356 | 2,872 | 1,083 | 418 | 36.7 |
| Ceph | 4,422 µs = 19.9 R | 850 | 1,188 | 331 | 273 | 47.3 |

![Append latency against load](figures-of-0.1.0/latency-by-load.svg)

![Append latency against fill](figures-of-0.1.0/latency-by-fill.svg)

![Throughput and longest wait around a gateway failure](figures-of-0.1.0/failover.svg)

The last plot shows 4 s of the 7 s run. The drop about 2 s after the kill is the balancer changing ranges.

## Bottlenecks of the missed targets

This [profile](cache-misses.md) is in µs per append, from 10 cores of a faster machine, and includes the profiler's cost.

| Part | Roofline | Appends, random gateway | Main job (WA 2.56) |
| --- | --- | --- | --- |
| TCP and other kernel code | 76 | 114 | 163 |
| Copies out of sockets | 30 | 65 | 75 |
| Copies and page references into sockets | 7 | 11 | 33 |
| Wake-ups, context switches, epoll | 23 | 40 | 56 |
| Checksums and hashes | | 19 | 60 |
| Copies into memory drives | | 16 | 44 |
| The index, GC's planning, write admission | | 6 | 40 |
| Other gateway code; all of the roofline's | 6 | 97 | 154 |
| Other target code | | 31 | 82 |
| etcd | | 9 | 14 |
| Total | 142 | 408 | 720 |

- **`appends`:** without the profiler, the kernel takes 1.07 R, and checksums, drive copies and etcd 0.21 R. To reach 1.5 R,
  the remaining 0.63 R would have to shrink by two thirds, but its largest function has 1% of the samples. Microbenchmarks
  point to cache misses after sleeps, migrations and payload copies; the machine has no hardware counters to confirm that.
- **`main`:** reads, small objects and GC add their own cost. They also halve each thread's append rate, so fewer appends share
  a round, a packet and a wake-up.
- **`tails-mixed`, `tails-expiry`:** with `mixed`, [GC's copies](garbage-collection.md) raise the p99 by a factor of 1.7,
  because gateways and targets share the cores. Trips are 2.8 times as long at 85% full, and reading them adds a factor of 1.4.
  `expiry` was not analyzed separately.
- **5% deleted at once:** not established. In the two other runs, the p99 after the deletion was 7.1 and 16.6 ms, which met the target.
- **`tails-random`:** GC copies over twice as much as with `mixed`. The offered 12,000 appends/s are 76% of this workload's
  closed loop (15,713/s at 930 µs, WA 4.06).
- **`file-drives`:** the disk is saturated by this mix of scattered writes, short writes and reads. A
  [replay](drive-write-path.md) of the requests without ZoneStore reached 57 to 63% of fio for appends alone, and 41 to 50%
  for `fleet`. The comparison with fio's job of the same requests does not count toward the 70%.
