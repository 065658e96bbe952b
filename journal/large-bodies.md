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

Pieces from 1 MiB get their MD5 and SHA on workers, while the loop receives the next piece. MD5 and SHA-256 run in parallel.
CRCs and the signatures of `aws-chunked` bodies stay on the loop.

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

On an idle machine the owner's thread was 88% busy at 0.92 to 1.02 GB/s. Relaying its large rounds on loopback too gave 0.85 to 1.06 at 70 to 80%, a fixed write window of 48 MiB 1.14, and both 1.13 and 1.22.
That is too little for another mode of replication, so neither was kept.

## Pieces that bypass the log

The owner's thread spent 0.67 to 0.76 s per GB of a multipart upload, on a Xeon. Its floor with direct replication is about 0.45: one `recv` and three splices. The goal of 2.4 GB/s allows 0.41, so no tuning could reach it.
All servers together spent 4.9 s per GB, which allows 3.3 GB/s on 16 cores.

| Option | Outcome |
| --- | --- |
| The sender reserves locations, writes, and then asks for the commit | Not built. The owner would hold state between two requests, and need a timeout for it |
| **StageCopies names a piece in the sender's memory. The owner assigns locations, calls the sender back to write them, and logs the result** | Built. It is the path of a copy with another writer, so it has the same commit, the same remedy for every failure, and no new stored format |

- **Only under load.** The last outputs of a burst stay partly empty, which costs up to 2 GiB with production's zones. So each piece of a body from 4 MiB is offered, and the owner declines until the bytes above
  200 MB/s would have filled its outputs, and are at least 32 MiB. After a failure it counts from zero, and that body uses the log.
- **Several batches per output.** With zones of 1 GiB a range has two outputs, and one piece at a time in each would be slower than the log. Batches now run concurrently and succeed in order, also for copies.
  The order keeps gaps out of the committed record numbers. No test fails without it: a gap matters only when a replica that has another defect is verified.
- **Active zones.** The first version limited only the bytes in flight. It kept full outputs open beyond the limit of eight, and a target evicted one.
- **Relay.** The sender uses the configured replication, so with `relay` a byte leaves a gateway once instead of twice.

The owner's thread now spends 0.24 to 0.37 s per GB of an upload of 400 MB, including the pieces before the threshold, and the parts that it receives itself.

## MD5 lanes for the whole process

With the owner out of the way, MD5 was 45% of all servers' samples: 2.2 s per GB. Each loop had two workers, and used [vector lanes](read-path.md) only for pieces that waited for them. Sixteen streams on twelve loops never did.
One queue now serves the process. Up to two jobs get a worker each; more share workers, eight to each, and join or leave the lanes every 128 KiB. The gateways' CPU fell from 3.4 to 3.7 s per GB to 2.8 to 3.3, on contended cores.

## Parts that share rounds

Three alternating runs of `multipart` on an idle EPYC machine gave 1.63, 1.67 and 1.65 GB/s with the two changes above, against 1.04, 0.99 and 1.00. `copy` stayed at 3.9 to 4.2 GB/s.
Only half of the 16 cores were busy, and the owner's thread about 60%. A temporary build timed each step, and varied the suspects. Phases that the host disturbed are left out.

| Variant | GB/s, medians of five uploads | Mean ms: a part's beginning; its last request | A piece's write; its commit |
| --- | --- | --- | --- |
| Unchanged | 1.66, 1.64 | 12; 13 | 2.9; 9.7 |
| A worker per MD5 job, up to eight | 1.54, 1.49 | 14; 15 | 3.3; 10.7 |
| That, with 16 outputs; with 8 pieces in flight per body; filling one output at a time | 1.55, 1.45; 1.55, 1.56; 1.62, 1.46 | 13 to 15; 13 to 16 | 3.1 to 3.6; 10 to 13 |
| Without `RoundPacer` | 2.13, 1.76 | 8.7; 8.5 | 3.7; 6.3 |

The first guess was that MD5's lanes slow each stream on this processor. They gain 9% instead. A piece was written in 3 ms, but each step that needs the log took 10 or more.
**All parts have the same key, and a part's beginning and its commit each held the key's lock for a whole round.** An upload of 128 parts was therefore 256 rounds in sequence, which took the whole 0.6 s. The pacer only lengthened those rounds.

These requests now release the lock once they have an LSN, as an unconditional PUT does. Those of different parts commute. Any other mutation of the key, and a late piece of the same body, first waits for their commit.
Buckets with quotas keep the lock. In the simulator 31 concurrent parts take 2.3 to 3.2 ms instead of 30 to 33. Without the wait, a completion leaves unlisted parts behind, which a test shows.

At 4.3 s of CPU per GB, 16 cores allow 3.7 GB/s. [Performance](../docs/performance.md) has the row's result.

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

**CRCs in the cache.** The CRC of received chunks ran at 12 GB/s, against 37 GB/s after a copy in a separate program. A reply's callback went to the end of the ready queue, so all other connections were read first,
up to 6 MiB, which evicted it from the L2 cache. A reply with a payload now runs its callback next. With 16 readers the CRC fell from 9.3 and 9.5% of all samples to 6.0 and 6.1%, and the gateways from 0.58 and 0.53 s per GB to 0.52 and 0.50.
One stream on the idle EPYC machine gained nothing: 2.97, 2.74 and 2.71 GB/s against 3.29, 2.67 and 2.76. We suspect its faster L3 cache.

On that Xeon the loop then spends about 0.25 s per GB: 0.11 to copy from the targets' memory, 0.03 for the CRC, and the rest in TCP and requests. The sending worker spends 0.13, and the generator 0.2.
Batches of 0.25 to 4 MiB, two to six of them, receive blocks of 136 KiB to 1 MiB and a shorter queue for the worker left the loop's cost equal or higher. Not built: other loops that receive the batches of one download.
A default gateway has one thread, and the generator would be the limit at 5 GB/s.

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

For pieces that bypass the log, a client uploaded, compared and deleted objects of 24 parts for 50 s, while gateways and targets were paused for up to 2.5 s and gateways were killed. All 33 objects had their bytes, and the longest request took 1.9 s. With parts that share rounds and zones of 16 MiB, so had all 32, and it took 2.1 s.
No ordinary seed has enough large bodies for that path. With both thresholds removed and bodies of up to 3.5 MiB, 750 seeds in the same five modes wrote 5,253 pieces, and none failed.
