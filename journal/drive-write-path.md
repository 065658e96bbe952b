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

Both were adopted later, for the reason in the next section.

## Sequential round trips

File drives still wrote only 49% of fio's best bandwidth. The figures below are from another VM (Zen 5), whose virtual
disk has one queue, no FUA, and ext4 without a journal. Servers had 8 cores to themselves, but other jobs used the disk, so
runs differ by 20% or more.

| fio with `O_DSYNC` | 4 KiB | 64 KiB | 256 KiB | 1 MiB | 256 KiB, new file |
| --- | --- | --- | --- | --- | --- |
| MB/s at depth 1 | 27 | 249 | 765 | 1,314 | |
| MB/s at depth 64 | 217 | 1,666 | 2,820 | 3,516 | 1,374 |

| Suspect | Finding |
| --- | --- |
| CPU | No: the servers used under 4 of their 8 cores |
| Bounce copies, pinning of pages | 7% and 0.4% of the targets' CPU. Registered buffers were therefore not built |
| io_uring worker threads | 13% of the targets' CPU, mostly for `fdatasync` |
| Short requests | Yes. The disk saw 210 KB per write, with 16 requests in flight; fio's best job has 128 of 1 MiB |
| Sequential round trips | Yes. A range has 4 MiB in flight. Each batch waited for its data, the table and the flush in turn, and each zone began with the same three steps for its header. GC wrote 128 KiB at a time |
| The first pass over a file | Yes: half the bandwidth. Free zones were used in FIFO order, so even a nearly empty cluster paid for every zone |
| Reads | `fleet` reads from the same disk, whose limit is for both directions. Its 1.15 bytes read per 3 written cap its writes at 72% of fio. The row now also reports the sum |

### Changes

1. **One `RWF_DSYNC` write per batch** (f3a5f5d). An end marker in the same write stands for the write pointer. Every
   marker that survives, even one from before a reset, lies at or above the end of the completed appends, so markers need
   no generation. A bound in place of the exact pointer, which was rejected above, is now used only after a torn write.
   The table follows the data: otherwise a torn header would look like a long zone without one, which counts as damage.
   A failed write now fails the drive, because it cannot be told from a failed flush.
2. **Commands of up to 2 MiB** (f3a5f5d), so a batch of GC is one write.
3. **LIFO reuse of zones** (e8d21fe).
4. **The header shares the first records' write** (46a006b). The zone is Empty until the table follows, so that is atomic.
5. **Zeroes behind short writes to new blocks.**

### Results

`file-drives` with `--server-cores 8`, in two series. Each figure is against the fio run just before it.

| | Before | Changes 1 to 3 | With 4, then twice with 4 and 5 |
| --- | --- | --- | --- |
| Appends: writes against fio | 59%; 65% | 67% | 73%; 71%; 59% |
| target CPU per append, µs | 228; 196 | 155 | 139; 120; 121 |
| p99, ms | 174; 158 | 137 | 125; 101; 118 |
| `fleet`: writes against fio | 50%; 54% | 56% | 59%; 56%; 41% |
| writes and reads | 70%; 72% | 75% | 79%; 75%; 55% |
| target CPU per append, µs | 292; 234 | 206 | 205; 184; 177 |

The gain in CPU is clear. That in bandwidth is about a tenth, and within the noise. The p99 is mostly queueing: a closed
loop of 512 appends at 10,000/s has a mean latency of 51 ms. Part of the CPU gain is a transfer, because the kernel runs
the flush of `RWF_DSYNC` in a worker that is not charged to the target.

Single runs on 6 targets with 2 drives of 512 MiB, with 256 appends in flight or with one. The run with changes 1 and 2
alone gave 1,332 MB/s while other jobs doubled the disk's request rate, so the last row does not separate 2 from 3.

| Variant | MB/s | Target CPU, µs | One in flight: median, ms |
| --- | --- | --- | --- |
| Before | 2,184 | 169 | 1.60 |
| `RWF_DSYNC` and change 2, but a table write per batch | 1,874 | 163 | 1.55 |
| Change 1 | 2,420 | 161 | 1.09 |
| Changes 1 to 3 | 2,945 | 129 | 0.84 |

On that cluster the main job at 85% went from 700 and 650 appends/s, at 2,595 and 2,854 µs of target CPU, to 987/s at 1,287 µs
(one run). GC took most of the disk there. `cluster up` with new files takes 0.5 to 1.6 s, before and after.

Change 5, on new files, as the median latency in ms:

| File system | Appends in flight | Before all changes | Without 5 | With 5 |
| --- | --- | --- | --- | --- |
| ext4 with a journal, on a loop device | 1 | 2.40; 2.37 | 2.50; 2.59 | 1.44; 1.52 |
| | 16 | 5.05; 5.12 | 4.09; 4.74 | 4.42; 4.74 |
| ext4 without a journal | 1 | | 1.84; 1.87; 2.03 | 2.21; 1.85; 1.84 |
| | 16 | | 4.74; 4.67; 4.67 | 4.93; 4.48; 5.31 |

It stays because most file systems have a journal. It writes up to twice the bytes, during the first pass only.

### What remains

The benchmark shape on the otherwise idle machine, at 3d368d6, gave 53% for appends (60% with reads) and 41% for `fleet`, against
4,887 MB/s. The target is missed there, and the remaining gap is not fully explained:

- The drives wrote 2,000 to 2,600 MB/s in every run of the row, while fio's best varied from 2,900 to 4,900.
- Appends alone cause reads, because GC copies a tenth of the bytes even at 30% fill, and the scrubber reads up to 4 MiB/s per drive.
- 45% of the targets' writes have at most 16 KiB: per zone a footer, three table writes and the erased first page. fio with
  36 files and 36 writes in flight reached 95% and 59% of its one-file figure with 772 KiB, and 78% and 48% with 4 KiB writes mixed in.
  Other jobs disturbed the second run, and a mix with 400 KiB gave 97% in the first, so this does not prove that short writes matter.
  Deferring the table write of a Finish would remove one of the five, and was not tried.

## The disk is saturated by this request pattern

The next figures are from 4 gateways of 3 threads and 12 targets with 4 drives of 256 MiB, on 10 cores. The host's other cores were
busy, and fio's best job varied from 2,900 to 5,100 MB/s. Variants therefore alternated within one run, every 0.2 to 0.6 s.
Block tracepoints were not available, so a temporary build logged each request in `AsyncFile`.

| Request, with appends alone | Per second | Mean size | In flight |
| --- | --- | --- | --- |
| Data write | 4,640 | 670 KiB | 40 |
| Zone table; erased page; footer and other short writes | 1,940; 790; 950 | 4; 4; 11 KiB | 33 |
| Read, by GC and the scrubber | 4,580 | 93 KiB | 11 |

In `fleet`, two thirds of the requests are reads of one record, because a trip's chunks are not adjacent. The disk was always
100% utilized, with 47 to 89 requests queued and 400 to 1,300 flushes per second.

### Replay without ZoneStore

A small io_uring program sent the logged requests to the same files, at a fixed depth and with no dependencies between them.
Bytes written, in two series, relative to the first row:

| Requests | Series 1 | Series 2 |
| --- | --- | --- |
| fio's best job: 1 MiB, sequential, one file of 2 GiB, depth 128 | 100% | 100% |
| 1 MiB at random offsets of the 48 files | 89% | 78% |
| The data writes alone | 81% | |
| With the short writes | 72% | |
| With the reads: all requests of appends alone | 63% | 57% |
| The same at depth 256 instead of 84 | 59% | |
| The same without any flush | 77% | 66% |
| All requests of `fleet` | 50% | 41% |
| The same without any flush | 56% | |

The cluster reached 55 to 62% and 35 to 47%, apart from one run of appends at 86%, whose fio job followed a run of `fleet`. So the limit is
the disk's cost for these requests, and neither the ordered log nor the queue depth. A read of 68 KiB costs as much as 1.8 times
its size in fio's writes, which alone limits `fleet` to 59%.

The row now also runs fio with these sizes, depths and file count. In one run, appends wrote 108% of that job and `fleet` 74%.

### Attempts

In the cluster, one build switched between prototypes by the clock, in two runs of 12 and 29 cycles. The standard errors are
about 5% and 2.5%.

| Prototype | Bandwidth | Decision |
| --- | --- | --- |
| A reset does not erase the first page | +7%; -2% | Not adopted: a damaged table entry could restore an old replica |
| Also no table write for a Finish | +5%; -3%. Replay: +12%, and +2% without the scrubber | Not adopted |
| No table write or erasure at all, as a bound | +12%; +3% | Loses data |
| No flush, as a bound | +15%; +14% | Loses data |
| 12 rounds in flight per range instead of 4 | -5% | Not adopted: the rounds only become shorter |
| 2 rounds of 2 MiB | -2% | Not adopted |
| Replay: one `fdatasync` at a time per file, shared by its writes | -14% | Not adopted |
| Replay: no scrubber | +3% | It stays |
| Replay: `O_NOATIME` | +4% for both workloads, which is within the noise | Adopted: one line |

- **Short writes were a wrong guess.** Removing a third of the writes gained 3% in the longer run. Zones of 256 MiB have few of them anyway.
- **Inode writes.** Two thirds of the kernel's flush workers were waiting for one: ext4 without a journal stores the modification
  time in each `fdatasync`, and the 48 inodes shared 5 blocks. With a block per inode the p99 of a write fell from 3.1 to 2.2 times
  its mean, and one run gave 71% and 43%, which is within the spread above.
  In the replay, flushing through an unmodified file gained nothing over `RWF_DSYNC`.
- **The first write matters later.** Files first written in pieces of 68 KiB were 20% slower to overwrite than those written in
  pieces of 660 KiB or more, probably in the hypervisor's cache. Zeroing whole zones first was no better than 660 KiB, and was not built.

### Latency

Appends alone, one cluster per backend, in ms. The p99 of the row is that of a saturated closed loop.

| Appends/s | File drives: median | p99 | Memory drives: median | p99 |
| --- | --- | --- | --- | --- |
| 200, three phases | 2.05 to 2.27 | 3.2 to 3.5 | 1.34 to 1.63 | 2.1 to 2.5 |
| 4,000 | 2.4 | 12 | 1.05 | 29 |
| 8,000 | 9.1 | 56 | 2.0 | 8.5 |
| 512 in flight: 9,700 and 25,600 | 49 | 124 | 18 | 52 |

One synchronous write of 64 KiB took 0.19 to 0.25 ms. At low load file drives add about 0.65 ms, which is three such writes:
the three replicas share the disk.

## The CPU of a target with memory drives

A replica write costs 31 to 38 µs, which makes targets a third of an append: `recv` 33%, the CRC 10%, the copy into the drive
10%, `epoll_wait` 9%, the reply 8%, building the append 5%, and footers 1%.

| Attempt | Result |
| --- | --- |
| No flush, fewer coroutine frames and allocations, a hash index of replicas (5c8f1a0) | 112, 115, 114 µs of target CPU per append against 111, 112, 117, side by side on busy cores: no measurable gain |
| Running each request's handler before the next socket read, to keep its payload in the cache | 111, 108, 116, and the CRC's share did not fall. The prototype was not committed |
| `rep movsb`, or 16- or 64-byte non-temporal stores | 3.4, 4.0 to 4.1, and 3.0 to 3.4 µs per CRC and copy of 64 KiB, against 3.4 to 3.5 for `memcpy`, in a separate program |

Receiving directly into the drive, or fusing the CRC with the copy, could each save at most 3% of an append, and neither was built.
