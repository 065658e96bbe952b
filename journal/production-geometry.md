# Targets with 94,000 zones of 1 GiB

Everything had been tuned on zones of 4 MiB. Arithmetic predicted several costs that grow with the zone count or size, and no
machine had the 100 TB to check them.

## The rig

Aged zones are functions of (segment, record), and the same functions build the index. Written zones are compressed against the load
generator's content pool and kept in files, so targets can be killed. A separate thread does both. The rig's binary replaces
`epoll_wait()` to log long iterations in CPU time; `perf` samples from those intervals name the cause.

A full slice has 21 ranges per three targets. Eight ranges have 1.6 GiB of index, so the other zones lie above the key space. Mistakes:

- The first open loop had no bound on requests in flight, and collapsed on a host with a load average of 90.
- Short runs of zeros made footers compress slowly. When eight log segments filled together, the drive thread was busy for 130 ms.
- Ranges without a previous owner all went to the first thread. That also exposed a fault in the controller: after a power cut,
  restarted gateways counted as down instead of unheard, so it did not wait 200 ms for them.

## Each change by itself

| Cost | Change | Before | After |
| --- | --- | --- | --- |
| `ReportZones` and `GetRootSequence` visited every replica | An index by key interval and segment | 26 ms each | 0.18 and 0.01 ms |
| A cold read loaded the whole footer | Offset pages | 42 drive bytes per byte for a chunk, 5.4 for a trip | 1.125 for both |
| A restart searched for each footer | Hints in the superblock | About 15 reads of 128 KiB per zone, calculated | One block; 1 GB per target in all |
| The superblock reset a zone after 1 MiB | It fills the zone, and a mount scans the tail | A reset every 128 s, calculated | Every 36 hours |
| A rebuild read every log summary of the last epoch | An LSN limit in the footer | Three summaries per log segment | Only the tail's. Not timed |
| A rebuild gave up while targets inspected zones | It waits | Failed after 5 s | 13 s |
| All yielding tasks resumed in one iteration | A queue of steps with a time budget | Longest gateway iteration in a failover: 58 ms | 25 ms with the first version |

Offset lookups had two other options. Caching every table needs 18 GB and 251 GB of reads to warm up. Keeping a GET on one replica
divides the cost by at most three. Pages fit in the 12 bytes per record that the capacity formula already reserved, and also let a
page of a summary be read without the rest. Zones in the old format keep the old cost until GC replaces them.

A directory with each zone's complete footer information would have saved the last read of a restart too, but a restart would then trust
it. A hint is verified, so a wrong one costs one read.

The first step queue gave background work as much time as the iteration's other work. That doubled long iterations: append p99 went
from 31 to 62 ms, at twice production's load per thread with GC running. The budget is now a third, and steps are smaller. That
version was measured only at production's load, where the longest iteration in a failover is 11 to 16 ms.

## Several cores

| Option | Assessment |
| --- | --- |
| A shard of the drives per thread, each with a port | Not built. It multiplies connections, and splits the zone budget and local GC copies |
| **Connection threads in front of one storage thread** | No locks in the target. TLS, socket copies and framing move; checksums and a repair's incoming bytes do not |

Cores for three targets at production's load, in alternating runs on a busy host:

| Threads | Storage thread | Connection threads |
| --- | --- | --- |
| 1 | 0.81, 0.86, 0.51 | |
| 3 | 0.43, 0.48, 0.28 | 0.48, 0.53, 0.32 |

The storage thread does 45% less, and the process 12% to 18% more. The default is therefore one thread. While GC copied 1.4 GB/s per
target, three threads gave a p99 of 45 ms against 248 ms, in one run each.

## What remained after the first version

- Gateway iterations exceed 5 ms five to eight times in 20 s, on eight threads. The known single steps are copying a segment table of
  4,400 entries for a checkpoint, planning a recovery (10 ms), and freeing a closed range (up to 30 ms). A target stalls for
  up to 25 ms while it mounts, before it serves.
- Failover takes 141, 133 and 178 ms, against 91, 138 and 79 ms with a hundredth of the zones. The larger manifest and index blocks that
  load on demand are the likely causes.
- The control's p99 is worse than the rig's. Each of its runs has a wait of over 100 ms, perhaps because the balancer repartitions its small ranges.
- GC was never measured in equilibrium. A group of victims lasts longer than a run, and all ranges start one together: it was idle at 160
  free zones per drive, and copied 1.4 GB/s per target at 128. A control with GC is impossible: with 7 free zones per drive, writes waited 15 s.

## Pacing GC at the target

A group is eight victims of 1 GiB, so spacing the groups does not smooth anything: each saturates its targets until it ends.

| Option | Assessment |
| --- | --- |
| A rate in the gateway, from the range's ingest | Not built. A range may have garbage and no ingest, and hundreds share a target |
| Batches in flight as a function of the pressure | Not built. On two slow drives GC would keep up only near the throttle |
| **Each log byte lets GC free 1.25 bytes; beyond that, a quarter of a batch in flight per 12 drives** | It needs no estimate of a rate. A burst of 64 MiB covers the groups of small zones, and a gateway that is behind turns it off |

| With 128 free zones per drive | GC per target | Append p99 |
| --- | --- | --- |
| Before | 2.2 GB/s; not recorded | 25 ms; 236 ms in a run with three splits |
| With the first steps below | 1.7 GB/s | 11 ms |
| Paced, together with the new collector | 347 to 369 MB/s | 3.0 to 13 ms; 92 ms once, when all scrubbers loaded a summary together |

In three consecutive windows of 25 s the free zones of a target changed by -11, 0 and +6, while the log took 6 in each. That is about two
groups per range. The pressure would need hours to settle, so this shows that GC keeps up, and not where it settles.

## Long iterations

`perf` samples were matched with the logged iterations. Each "before" is the longest time attributed to that cause in one iteration.

| Cause | Before | Change |
| --- | --- | --- |
| Copying and encoding the segment table | 7 ms each | 128 entries per step. The result is no snapshot, which is safe because replay is idempotent per entry |
| Decoding a manifest and copying it into the table | 29 ms | 64 KiB per step, and entries are moved |
| Planning a recovery, and freeing its summaries | 9 ms | It yields every 512 records, and frees them after the range serves |
| Freeing a closed range | 13 ms | One table per step |
| A victim's summary and its sort | 8.5 ms | Pages of 512 records; partitions in steps |
| Index blocks that hundreds of requests load at once | 38 ms | Four blocks per iteration |
| Classifying a drive's 8,000 headers | 9 ms | 512 per step |
| Twelve scrubbers reach their next zone together | 10 ms, 39 times | Rates differ by up to 10% |

The usage bitmaps also moved from a B-tree, whose search was most of an index load, to an array. That was not timed by itself.
Gateway iterations over 5 ms fell from 31 in 20 s to between 0 and 3 in 26 s, which the control has too. What is left has no single cause:
system calls that take milliseconds on a busy host, and mimalloc returning memory (up to 12 ms after a range closes).

Several stalls were the rig's own, and hid the product's:

- This virtual machine takes 7 to 14 ms for the first write to a huge page. The rig now makes its pools resident at the start. Other first
  writes, as during a mount, still count.
- One thread served all synthetic drives, so generating footers delayed appends. At the onset of a repair the longest wait fell from
  71 to 209 ms to 8 to 17 ms with a second thread.
- The balancer kept repartitioning the control's small ranges, which made the control slower and the ratios better. Ranges are now fixed.
- The host's noise moved the p99 of one unchanged cluster between 2.8 and 16 ms. Rig and control now run in the same seconds.

## Failover

A wrong guess was that the kernel delays closing the sockets; [that is already avoided](large-failover.md). The ranges served after 30 ms, and
then twelve zone reports and the footers occupied the targets for 50 ms. As background steps they no longer do. With GC idle the longest wait
was 96 to 121 ms before, and 36 to 49 ms after, but those later runs had shorter tails; runs with comparable tails gave 56 and 83 ms.

The final figures are 85, 128 and 89 ms against the control's 49, 36 and 26 ms, so the goal of 1.25 times is missed. The new owner decodes
4,400 segments and the index's directories, replays GC's moves, and loads blocks on demand. A segment table that is loaded on demand was not tried.
The ratios of the append p99 were 1.12, 1.63 and 1.20, and 1.62 in an earlier pair; with GC idle in both, 1.43.

## Threads and repair, again

With paced GC, a target uses 0.47 cores at production's load, and 0.54 with cluster TLS. Three threads raised the median latency from
0.6 to 0.8 ms to 1.0 to 1.3 ms and repaired no faster, so one thread is the default at every size. Repair with TLS was not measured.

| Repair batches in flight per 12 drives | MB/s per source | Append p99, relative to before |
| --- | --- | --- |
| 1.33 | 654; 948 | 3.3; 2.2 |
| **2** | 1,521; 989; 1,401; 1,461 | 1.5; 1.9; 0.9; 1.8 |

Fewer batches gained nothing beyond the noise, so the product's pacing is unchanged. Before the rig's second thread, two batches gave 2.4.

## Other checks

- With real bytes in zones of 256 KiB on shared cores, 1,051, 19,774 and 41,389 replicas gave a p99 of 6, 7 and 10 ms, a failover of 104, 165 and
  199 ms, and a restart of all gateways in under 1.6 s.
- After a drive of one of 48 small targets was replaced, that target wrote 2% of the repair. Its share of ingest rose to 2.8 times the mean, because
  [the limit rises](placement.md#empty-capacity-at-productions-size) when there are only 34 ranges.
- RPC servers did not throttle TLS handshakes, and a poll for an evacuation waited longer than its own timeout. Both were fixed without a measurement.
- The first two scrub runs seemed to resume on 0 and 2 of 12 drives. The position is stored once a minute, after a zone, and a zone took 58 s.
- One reboot run on oversubscribed cores had waits of 16 s. With a fifth of its load, the longest was 1.1 s. Neither copied anything.
