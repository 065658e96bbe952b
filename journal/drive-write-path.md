# Write path of memory and file drives

## Problem

Every appended byte reaches three drives, and GC multiplies that. The figures are from a temporary program that
verified and appended 64 KiB records with 100 bytes of metadata through `DriveStore` on one thread, with 4 MiB zones
and 512-byte blocks. The 32-core VM was shared (load average 40 to 60), so CPU time is more reliable than throughput.
Versions alternated, three runs each.

## Memory drives: non-temporal stores

The guess was that bypassing the cache would make the copy cheaper. It did not.

| Copy into a 1 GiB drive | CPU per record, CRC included |
| --- | --- |
| Non-temporal stores (added in c6247cf) | 5.2 to 5.8 µs |
| `memcpy` (replaced them in e4c57ae) | 4.3 to 5.8 µs |

The effect on other processes' cache hit rates was not measured. `memcpy` is simpler and stays.

## File drives: page-aligned, merged writes

The first version (c6247cf) issued one direct write per append. On a newly allocated file it used about twice the CPU
with 512-byte blocks as with 4 KiB blocks (156 to 168 µs against 74 to 77 µs), and about the same once the file had
been written. That points to ext4's handling of partial-block writes into unwritten extents; it was not profiled.

The second version (94027f2) keeps one write in flight per zone, merges the appends that queue behind it, and extends
the write to whole pages from a copy of the zone's last partial page. Merging and alignment were not measured apart.

| Drives x appends in flight | File | One write per append | Merged and aligned |
| --- | --- | --- | --- |
| 1 x 1 | new | 91 to 107 MB/s, 300 to 367 µs | 98 to 104 MB/s, 292 to 302 µs |
| 1 x 1 | rewritten | 132 to 139 MB/s, 238 to 253 µs | 134 to 147 MB/s, 222 to 251 µs |
| 16 x 8 | new | 702 to 767 MB/s, 197 to 225 µs | 844 to 966 MB/s, 80 to 81 µs |
| 16 x 8 | rewritten | 899 to 1,073 MB/s, 90 to 97 µs | 1,066 to 1,104 MB/s, 65 to 71 µs |
| 16 x 59 | new | 586 to 635 MB/s, 195 to 207 µs | 888 to 961 MB/s, 44 to 45 µs |
| 16 x 59 | rewritten | 857 to 890 MB/s, 63 to 69 µs | 1,115 to 1,219 MB/s, 38 to 40 µs |

`dd bs=4M oflag=direct conv=fdatasync` wrote 1.3 GB/s directly afterwards.

Each flush also writes the zone table, so a lone append waits for three operations in sequence. Storing only an upper
bound of the write pointer would remove one, but every active zone would then have a torn tail after SIGKILL, and
recovery could not proceed from one replica. That was not built.

## File drives in a cluster: buffers in huge pages

A local cluster wrote 1,062 MB/s to a virtio disk on which fio wrote 1,698 MB/s. The first guess was the zone table
write in each flush. The targets' profile, however, had 7% in pinning pages and 5% in allocation, which led to a test of
the buffers: fio wrote 1 MiB blocks at 1,314 to 1,342 MB/s from 4 KiB pages, and at 2,762 to 3,033 MB/s from huge pages.
Reads gained 70%. The likely cause is a cost per scatter-gather segment; a physical disk was not available to compare.

`IoBufferPool` (3077d1d) gives each drive 32 MiB of transparent huge pages for reads and writes. It costs 2 to 32 MiB of
resident memory per drive. The row `file-drives` now gives fio huge pages too (cf48d34), so the throughput rose and the
ratio fell.

The figures are from that row on a dedicated VM, shortened to one fio job and phases of 3 s. Versions alternated. Other
tenants of the host disturbed the second heap run and the third pool run. Two heap runs timed out while deleting their
drives, which lost their fio figure.

| Figure | Heap | Pool |
| --- | --- | --- |
| fio with the same page size, MB/s | 2,257 | 3,371; 3,465; 3,126 |
| Appends alone: drive writes, MB/s | 1,431; 796; 1,410 | 1,873; 1,890; 1,711 |
| against that fio (target: 70%) | 63% | 56%; 55%; 55% |
| target CPU per append, µs | 347; 811; 372 | 332; 336; 361 |
| `fleet` at 30% full: drive writes, MB/s | 1,121; 1,118; 1,259 | 1,249; 1,636; 1,492 |
| against that fio | 50% | 37%; 47%; 48% |
| Reading every object afterwards, MB/s | 769; 793; 1,384 | 2,207; 1,958; 421 |

The target is missed. Against fio with 4 KiB pages, appends alone would have 76 to 84%.

On the shared VM (load average 30 to 45), with the default shape of 6 targets of 2 drives:

| Figure | Heap | Pool |
| --- | --- | --- |
| One stream of whole trips of 128 MiB, MB/s | 780; 953; 1,079 | 1,033; 1,045; 1,404 |
| `fleet` at 85% full, closed loop, `--warmup 0.7`, one run | 1,179/s, p99 492 ms | 1,813/s, p99 381 ms |
| its hedges: log, read, allocation | 13, 2, 0 | 8, 0, 21 |
| its suspected targets | 17 | 20 |

No target was classified as slow, so the hedge delays stayed as they are. An earlier run with heap buffers, 512
connections and 8 targets had 83 log hedges, 3,573 read hedges and 342 suspicions in about 12 s. That was not analyzed.

## Fewer operations per append: not adopted

A lone append waits for its data write, the table write and `fdatasync`. The first append to a zone waits for all three
twice, because the header is flushed first. Two prototypes bounded the gain from removing steps. The figures are for the
default shape with one append in flight, in the two undisturbed runs on the dedicated VM, where fio's synchronous write
of 64 KiB took 0.15 to 0.19 ms.

| Variant | Median latency, ms | Target CPU per append, µs |
| --- | --- | --- |
| Memory drives (three runs) | 0.64 to 0.78 | 289 to 351 |
| File drives | 1.44; 1.28 | 1,144; 1,022 |
| `RWF_DSYNC` on every write, no `fdatasync` | 1.38; 1.49 | 736; 762 |
| The same without the table write, which loses data on restart | 1.23; 1.28 | 644; 654 |

- `RWF_DSYNC` avoids the io_uring worker thread that runs `fdatasync`. It also saved about 30% of the targets' CPU at 512
  connections on the shared VM, but gained neither latency nor throughput. On a disk without FUA it flushes the cache
  twice in sequence per append and shares no flush between zones. A flush is nearly free on this virtual disk, so that
  cost could not be measured.
- The table write could be replaced by an end marker behind each write, which recovery would search for. At most 0.2 ms
  did not justify a format change.
