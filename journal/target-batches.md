# Batches from the gateway to the drive

## Problem

The goal was half of the main job's CPU per append. Targets took about 240 of 615 µs, in a flat profile. They parsed protobuf, read each
payload twice, and needed six coroutine frames to read one record. **The redesign halves their instructions, but saves only about 15% of their
time,** because more than half of that is in the kernel. File drives did not become faster.

Figures are from Zen 5, on eight server cores of a host whose other cores were busy. Only 0.1.0 had PGO.

## Design

- AppendRecords, ReadExtents and CopyRecords have fixed layouts. A round's record list is encoded once and read in place.
  Each replica still gets its own header: with one shared header, a target that has taken over another's address could acknowledge twice.
- A target encodes a run directly into a buffer of its drive: the zone of a memory drive, or the pages that a file or ZNS drive submits. One loop
  computes the CRC and copies. A mismatch drops the buffer before the zone changes. GC then finds the corrupt source and tries another.
- Appends and reads return a value if the drive completes them inline, and a task otherwise. Their vectors are reused. Simulated drives always
  wait, so only unit and integration tests cover the inline branches.
- A zone's summary is a sorted deque with its metadata in blocks, not a B-tree of strings.
- A copy starts further workers and its stall timer only when a read waits.

## Counts

callgrind ran a fixed script against one target with memory drives, before and after "Handle appends, reads and copies as batches in fixed-layout
messages". Rounds had three records of 64 KiB, write amplification (WA) was 2.5, and an append came with 1.2 record reads. Counts are per append,
for three replicas. They include the caller and the test network, and exclude the CRC and copy loops. The script was not committed.

| | Before | After |
| --- | --- | --- |
| Instructions | 69,800 | 33,600 |
| Allocations | 157 | 27 |
| Coroutine frames, estimated from calls of their destructors | 73 | 18 |
| Requests | 1.66 | 1.66 |
| Payload KiB loaded and stored in user space, by calculation | 1,440 | 960 |

## Time

One profile each, at 7,000 appends/s on 4 gateway threads and 6 targets, in µs of target CPU per append. "After" also has the new RPC calls.
The prototype has longer rounds: it ran at 44,800/s, and was measured separately.

| Part | Before | After | With real NICs and drives |
| --- | --- | --- | --- |
| TCP and other kernel code | 51 | 50 | |
| Wake-ups and epoll | 39 | 38 | |
| Copies out of sockets | 20 | 20 | |
| CRC and copy into the drive | 52 | 41 | Should hold: file and ZNS drives also copy once, into aligned pages |
| Protobuf | 10 | 3 | Holds |
| Allocation, buffers and libc | 19 | 14 | Holds |
| RPC and the event loop | 14 | 12 | Holds |
| Appends, reads and copies | 27 | 20 | Partly: a drive that waits still needs frames per command |
| Opening, sealing and resetting zones | 5 | 5 | Negligible with large zones |
| Total; the prototype's target has 72 | 238 | 203 | |

The 55 µs of our own code execute about 34,000 instructions, so they are probably cache misses after sleeps and migrations. In a closed loop
with the new GC and round pacing, targets later took 117 to 122 µs.

## The copy loop

µs per 64 KiB in a microbenchmark, with sources at random addresses. Repetitions differed by up to 25%.

| Loop | Source in no cache | In cache |
| --- | --- | --- |
| ISA-L's CRC of eight records, then non-temporal copies | 5.3 | 2.8 |
| A prefetching copy, then the CRC | 4.7 | 2.6 |
| Fused, 256 bits, no prefetch | 4.2 | 2.3 |
| **Fused, 256 bits, prefetch at 4 KiB** | 3.4 | 2.3 |
| The same without any store | 3.3 | 2.4 |
| With a prefetch of the next record; of each page; four interleaved streams | 3.5; 3.6; 3.4 | |
| 512 bits | 3.3 | 1.7 |

One core's read bandwidth is the limit. 512 bits would save about 2 µs per append, but Zen 3 lacks them. An [earlier trial](append-path.md)
fused blocks of 4 KiB around ISA-L, and concluded wrongly that fusing gains nothing.

## Each change by itself

Three [randomized trials](append-path.md#method) on 12 targets at 8,000 to 9,000 appends/s. Cells are µs of gateway and target CPU per append, of
about 430. Switches that did nothing showed up to 4. The first trial had the previous GC.

| Change | Trials | Kept |
| --- | --- | --- |
| The fused loop, against `memcpy` and then the CRC | −18, −15 | Yes |
| Seals and resets wait for the next request to their target | +5, −4, −4 | No |
| GC batches of 1 MiB; of 2 MiB | +2, −1; +1 | No |
| Four GC batches per iteration, so that replies share a packet | +2 | No |
| Non-temporal prefetch; prefetch at 8 KiB | −1, +2; −4, +3 | No |

Deferred seals and resets took the gateways' sends from 1.76 to 1.64 per append. But a rebuild scenario lost its precondition, and the
high-fill scenario without an etcd quorum returned eight 507s, whose cause was not found. They were added in "Let seals and resets share the packet
of the next request to their target" and removed in "Send seals and resets at once again".

At 9,000/s an append comes with 0.9 to 1.4 AppendRecords, 0.19 ReadExtents, 0.08 CopyRecords and 0.34 zone calls. We had guessed that the last three
dominate, but most of GC's calls already share a packet.

## File drives

6 targets with 4 drives of 512 MiB, and 6 ranges, at 85% fill: half of the row `file-peak`. **The disk is the limit, and WA sets the rate.** fio
wrote 6.7 GB/s durably in blocks of 1 MiB, and 2.7 GB/s in blocks of 68 KiB. Reads and writes together had the same 6.6 GB/s. The cluster kept the
disk fully utilized with 1.5 to 2.1 GB/s of writes and nearly as many reads, since each replica reads what it copies. Those reads alone keep writes
below 55% of fio's best. GC batches of 2 MiB changed nothing.

With 2 GiB per range, floors, zone padding and open segments take most of the free 15%. Only 30 to 50 of 1,024 segments are reclaimable.

Each row is one closed loop, as the mean of its phases. The disk also stalled for seconds in some runs, with 0.1.0 too; rates then fell to between
120 and 1,400/s. We first blamed those waits on the targets' pacing of GC, which does not apply to small zones.

| GC | Appends/s | WA |
| --- | --- | --- |
| 0.1.0, three runs | 2,110; 2,190; 1,930 | 4.0; 4.0; 3.9 |
| Whole outputs, 4 evacuations per range, three runs | 1,170; 1,520; 1,430 | 7.3; 6.7; 6.8 |
| That, with a write rate that falls with the cube of the headroom | 2,000 | 4.3 |
| That, with 10 more free zones per target instead | 1,040 | 7.5 |
| **2 evacuations and earlier pacing** | 1,460 | 5.0 |
| 1 evacuation | 2,100 | 3.9 |
| A second only for a full group, with disk stalls | 1,450 | 5.0 |
| A second only if the first is overdue, two runs with disk stalls | 760; 690 | 6.8; 7.1 |

Concurrent groups share the spare zones, so each is smaller. But a single evacuation lets one slow target stop a range's GC. The last variant left the
main job on memory drives unchanged, and took WA on [small targets](small-targets.md) from 10.2 to 9.1 at a 5% lower rate. It was not adopted, because a
write waited 10.13 s in `LostCapacityTest`, whose limit is 10.

Three alternating closed loops of 20 s compared the final version with 0.1.0, on shared cores and with disk stalls. The rates are within the noise,
but WA is higher. No valid comparison of the peak under the latency limit exists.

| | Appends/s | WA |
| --- | --- | --- |
| 0.1.0 | 1,377; 1,433; 1,096 | 5.1; 4.6; 4.7 |
| This version | 1,281; 952; 1,326 | 5.9; 6.9; 6.2 |
