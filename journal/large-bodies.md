# Large bodies, copies and long reads

## Problem

In 0.3.0 one thread did everything for a large body: CopyObject ran at 1.04 GB/s, a multipart upload with 16 streams at 0.79, and one download at 2.19.
A copied byte entered a gateway once or twice, and left it three or four times. The MD5 of one piece of 1,152 KiB stopped an event loop for 1.4 ms.

## Copies at the targets

| Option | Outcome |
| --- | --- |
| Share the chunks between both objects | Not built. A chunk has one owning key, in its record and its content tag. GC, splits and rebuilds rely on that, and the keys may be in two ranges |
| Targets fetch the payloads of a log round | Not built. A hedge would need a payload that the owner lacks, and a slow source would stall every append of the range |
| **Targets copy into a survivor segment, as for GC, and one log record names the locations** | Built. It needs no new stored format: a move of a chunk that had no location adds it |

The copy is the staging of a large body, so conditions, late-request checks and the commit are unchanged.

- **Checks.** Each of the three targets compares the source's content tag and length with what the index gave, and verifies the CRC while it writes. It changes only
  the tag, the metadata and the LSN. The record is logged after all three have flushed, under the key's lock, and only while the staged body exists.
- **Failures have one remedy.** After any error the gateway reads that batch and sends it through the log, which has the hedges, retries and the answers for a full cluster.
  The failed request may still take effect, so the bytes are sent with the source's chunk boundaries. With new boundaries, chunks of the two attempts would overlap.
- **Outputs stay open for 2 s,** so that the parts of a multipart copy share zones of 1 GiB. A range has eight with small zones, and two with large ones.
- **Left to the gateway:** copies below 2 MiB; sources whose chunks average under 16 KiB, which that path merges; and a range's two partial chunks.
- **Digests.** The source's MD5 and checksum are reused if they describe the copied bytes. Otherwise, as for a trip or a part, the gateway reads the bytes once, only to hash them.
  Passing the MD5's state from target to target would remove that read too, but not its time: one MD5 is sequential. It was not built.

## Hashing on worker threads

Pieces from 1 MiB get their MD5 and SHA on workers, while the loop receives the next piece. MD5 and SHA-256 run in parallel. A loop has two workers for MD5.
Pieces that wait for them are hashed together in [vector lanes](read-path.md), so that gain remains at high concurrency. CRCs and the signatures of `aws-chunked` bodies stay on the loop.

The first threshold was 256 KiB. A PUT of 300 KiB then took 1.9 ms instead of 1.4, because one piece has nothing to overlap with.

## Rounds in flight

With the hashing moved, a multipart upload still left its owner's thread two thirds idle. Its log had at most four rounds of 1 MiB pending, with up to 59 records waiting behind them.
It may now have 16 while one is full. Payloads that were sent need new zones after a fault, so that applies only while a quarter of the zones is free.

| Multipart, 4 cores | GB/s, medians of five uploads |
| --- | --- |
| Four rounds | 0.43, 0.45, 0.38 |
| 16 rounds | 0.53, 0.51, 0.43 |
| And the owner's write window fixed at its maximum | 0.48, 0.45: no gain, not kept |

With 12 cores and four rounds, zones of 64 MiB gave 0.59 instead of 0.48. One thread still receives and sends all parts of an upload, for 0.4 to 0.7 s per GB here.
To pass that limit, the gateway that receives a part would have to write it to a segment itself, as the targets do for a copy.

On an idle machine the owner's thread was 88% busy at 0.92 to 1.02 GB/s. Relaying its large rounds on loopback too gave 0.85 to 1.06 at 70 to 80%, a fixed write window of 48 MiB 1.14, and both 1.13 and 1.22.
That is too little for another mode of replication, so neither was kept.

## One download

The gateway's thread is the limit. Of its time, sending has 43%, `recv` 21%, and the CRC 7%. The two copies themselves are 27%.

| Option | GB/s | Outcome |
| --- | --- | --- |
| Unchanged | 1.36, 1.45 | |
| Splicing to the client | | Not built. A local client or proxy reads the pages after TCP has acknowledged them, so it could get another object's bytes |
| `MSG_ZEROCOPY` | | Not built. It copies on loopback, so no test here could show its gain |
| `TCP_NOTSENT_LOWAT` of 4 MB for long responses | 1.24, 1.20 | No gain |
| A worker thread that sends while the loop receives | 1.32, 1.21; with the former 1.13, 1.05 | No gain, and 10 to 45% more of the gateway's CPU. It needs an idle core, which this machine lacked, and does not help TLS |

That machine was too loaded to judge the last option. On an idle one, a prototype's variants alternated on one cluster, in phases of 1.5 s:

| Variant | GB/s | The gateway's cores |
| --- | --- | --- |
| Unchanged | 2.38, 2.09 | 1.1 |
| **A worker with a queue of 1.5 MiB** | 3.55, 2.77 | 1.8 |
| That, with `TCP_NOTSENT_LOWAT` of 4 MiB; and with batches of 2 MiB too | 2.83; 2.68, 2.30 | 1.5 |
| Only that limit; only those batches | 2.38; 2.59 | 1.1 |
| A worker without a queue, which the loop awaits for each batch | 1.82 to 2.23 | 1.3 |

So `BackgroundSender` now takes over a response that has passed 8 MiB at over 1 GB/s, at most one per thread, and not with TLS. Three alternating runs gave 3.01, 2.93 and 3.15 GB/s, against 2.30, 2.70 and 2.61 in 0.3.0,
which the code had equalled before. By the table, such a stream costs the gateway about a fifth more CPU per byte.

The target of twice the rate is still missed. Ranged reads through several gateways remain the way to a faster download.

## Result

All figures in this file's tables are from a machine with a load average above 100, and are less than half of an idle one's. Two alternating runs with 12 server cores, 4 gateways of 3 threads,
12 targets and objects of 256 MiB, before the change of the rounds. 0.3.0 is its optimized build, and the new code has `-O2` without a profile.

| | 0.3.0: GB/s | Server CPU s per GB | After: GB/s | Server CPU s per GB |
| --- | --- | --- | --- | --- |
| CopyObject | 0.54, 0.56 | 2.9, 2.8 | 1.43, 1.38 | 1.6, 1.6 |
| Multipart, 16 streams | 0.39, 0.38 | 5.5, 5.3 | 0.54, 0.47 | 5.1, 5.5 |
| One PUT | 0.22, 0.22 | 5.4, 5.4 | 0.31, 0.36 | 5.0, 4.7 |
| One download | 1.32, 1.41 | | 1.36, 1.45 | |

Other sizes, with one client on 4 cores, in one run each:

| Median ms | 0.3.0 | After |
| --- | --- | --- |
| Copy of 3 MiB; of 48 MiB | 9.2; 91 | 4.2; 27 |
| The same for a trip, which needs an MD5 | 17; 198 | 10; 112 |
| UploadPartCopy of 8 MiB | 38 | 21 |
| PUT of 48 MiB; signed | 158; 198 | 152; 160 |
| Append of 48 MiB; its retry | 102; 49 | 97; 62 |
| Copy of 1,000 chunks of 3 KB | 17 | 10 |
| GET, copy or DELETE of 100 bytes; a range of 5 KB; HEAD | 0.2 to 0.6 | 0.2 to 0.5 |

## Faults

On real processes with file drives, three clients copied, compared and deleted 24 MiB for a minute, while a target and then the owner were paused and killed. All 215 copies had the source's bytes.
The longest operation took 0.7 s, except for 3.4 s under the paused owner, with a client timeout of 3 s. In the simulator, PUTs from 2 MiB are copies. Few ordinary seeds have one, so 1,170 seeds
also ran with larger bodies, in the plain, coded, rebuild, upgrade and full modes. None failed, but the full mode committed only two batches of copies.
