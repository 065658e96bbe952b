# Maintenance keeps the chunks that a download has yet to read

## Problem

A GET [continues with its version](bugs/overwrite-aborts-download.md) after an overwrite or a delete. It did so from locations that it had saved at its start, and a lease delayed the reset of their segments.
That protects *locations*, but maintenance moves *chunks*. Each kind of move therefore needed its own exception, and had a gap:

- A [conversion](bugs/conversion-aborts-download.md) or GC released its emptied victim without regard to leases.
- A move *before* the delete outdated the saved locations, and nothing renewed them.
- From a pressure of 0.275 on, which the main job often has, GC ignored the leases.
- A repair or a drain released the segment instead of copying it.
- A deleted trip is kept for a day, so its chunks were still stored and moved, but the owner refused to list them.

## Decision

The owner lists the chunks of an ended version for each GET that had started, and maintenance treats them as live.

- Each renewal names its reader and the bytes that it has yet to read. A first read counts for 400 ms, which covers the time until its first renewal.
- When a version with a reader is dropped, [`RetainedChunks`](../src/range/retained_chunks.h) copies those locations from the index. They count in their segments' usage and references, so GC, conversion, repair and drains need no rule for them.
- A move of such a chunk is not logged, exactly like that of a chunk which dies during its copy. It changes the location in memory once the output segment is committed.
- A kept object needs no copy: the owner reads its chunks from the index.
- Chunks are released as the readers pass them, and 10 s after the last renewal.

Nothing new is stored. Gateways of 0.4.0 ignore the three new fields of a read, and saved locations and leases remain as the fallback.
A reader saves its locations again when it learns that its version has ended, because they are all that it has after a change of the owner.

**Space.** Retained bytes count as garbage, so writes wait for them instead of getting 507. A reader that advances is never sacrificed: on a nearly full cluster, writes can wait for the download of a deleted object.
A reader loses its chunks only if two renewals in a row show no progress, writes are slowed for lack of zones, and the retained bytes exceed the range's other garbage.
At production's size the last condition needs a full cluster, because a range retains at most 131,072 chunks: 8 GiB of 64 KiB chunks, in about 13 MB of memory.

| Other option | Why not |
| --- | --- |
| Only make conversions respect leases | Built too, for the fallback. It leaves the other four gaps |
| Readers renew their saved locations after each move | 60 requests per move for a trip of 2 GB, and a delete between the move and the renewal still aborts |
| GC spares every leased segment, whatever the pressure | One chunk withholds a whole segment's garbage, which [doubled write amplification](leases-and-gc.md) |
| Log the readers, and drop the version after the last one | It would survive a failover, but needs a new format, and log records for reads and on a full cluster |
| Count retained bytes as live | A DELETE would not end 507 until the download ends, although most of them end within seconds |

## Measurements

Twelve clients downloaded objects of 6 MiB at 320 KB/s for 70 s, beside `bench fleet` at 300 appends/s on a cluster of real processes that was 77% full. Each figure is one run.

| Aborted downloads | 0.4.0 | 73f356c8 | With retained chunks |
| --- | --- | --- | --- |
| Of a live trip | 0 of 16 | 0 of 16 | 0 of 16 |
| Of a trip that was deleted meanwhile | 3 of 16 | 13 of 18 | 0 of 16 |
| Of an object that was replaced meanwhile | 3 of 16 | 9 of 16 | 0 of 16 |

`WriteAmplificationTest` overwrites each hot object right after a completed GET, which is the worst case. The means of 30 seeds:

| Write amplification | Without reads | With reads |
| --- | --- | --- |
| Before | 1.17 | 1.28 |
| A first read counts for 1 s | 1.16 | 1.36 |
| **For 400 ms** | 1.17 | 1.34 |

## The aborted downloads on 368 machines

Two [large runs](production-node-count.md) logged 22 and 143 downloads that ended with "it is absent". That message did not say whether the trip still existed, and their histories were not kept, so this remains an inference.

- **Deleted trips** explain it without any fault. The runs above gave that error for 28 of 66 ended versions, and for none of 32 live trips. The generator deletes a trip without waiting for its readers, and under overload a read lasts seconds.
- **Live trips** could get it too, if their [chunks moved during a long wait](bugs/moved-chunks-abort-a-delayed-download.md). Only the simulator shows that: on 0.4.0, 108 of 108 downloads completed while their gateway was paused for 5 of every 8 s.

Neither cause removes a live chunk, and the generators, which retry and verify, reported no violation.

## Cost

- A drop within 400 ms of a read above 256 KiB, or during a longer one, copies the version's locations, and GC may copy its chunks once more.
- GC's commit builds a list of 24 bytes per move.
- An emptied victim with a lease waits for the next scan unless GC is needed.

Throughput was not measured, because the machine was saturated.
