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

## What remains

- Gateway iterations exceed 5 ms five to eight times in 20 s, on eight threads. The known single steps are copying a segment table of
  4,400 entries for a checkpoint, planning a recovery (10 ms), and freeing a closed range (up to 30 ms). A target stalls for
  up to 25 ms while it mounts, before it serves.
- Failover takes 141, 133 and 178 ms, against 91, 138 and 79 ms with a hundredth of the zones. The larger manifest and index blocks that
  load on demand are the likely causes.
- The control's p99 is worse than the rig's. Each of its runs has a wait of over 100 ms, perhaps because the balancer repartitions its small ranges.
- GC was never measured in equilibrium. A group of victims lasts longer than a run, and all ranges start one together: it was idle at 160
  free zones per drive, and copied 1.4 GB/s per target at 128. A control with GC is impossible: with 7 free zones per drive, writes waited 15 s.
