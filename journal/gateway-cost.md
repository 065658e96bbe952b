# The gateway's cost: requests, reads and GC

## Problem

The goal was half of the main job's CPU per append. A profile at 7,000 appends/s on 7 cores, without PGO, gave these shares of all
servers' samples. It includes the GC changes below, before which GC's index searches alone had 2.2%.

| Part of the gateway's own code | Share |
| --- | --- |
| HTTP, SigV4 and S3, down to the range client | 6.5%, of which SigV4 0.6% and CRCs 0.6% |
| Planning a mutation; applying records to the index | 1.1%; 1.8% |
| GC's scan of the segment table; its survivor lists | 0.7%; 0.6% |
| Everything else, mostly RPC and the log | 15.6% |

So no rewrite of the front end could gain more than 6%. A message costs more than any of these parts, and an append came with
0.27 CopyRecords, 0.38 other zone calls, and 0.27 ReadExtents on 6 targets or 0.56 on 12.

## Each change by itself

Eight clusters, one per variant, ran at once on 26 idle cores without AVX-512. Each had 2 gateway threads, 6 targets and 9 GiB at 85% full,
and 3,000 appends/s. Cells are three runs of 15 s, in µs per append. Write amplification varied from 2.4 to 2.85 regardless of the
variant, so the gateway's column is the steadier one. The last row is the same program as its reference, and shows the noise.

| Variant | Gateway | All servers | With real NICs and drives |
| --- | --- | --- | --- |
| Reference, without PGO or LTO | 421, 408, 405 | 834, 806, 774 | |
| Without the GC changes | 431, 430, 420 | 822, 839, 777 | The searches hold. Allocations and seals matter only with small zones |
| Without the read changes | 422, 405, 413 | 834, 775, 796 | Only for short objects: a real trip spreads over too many targets |
| Without the append changes | 429, 403, 410 | 834, 778, 762 | The CRC holds for clients that send CRC32C |
| LTO | 426, 402, 397 | 852, 781, 740 | Holds |
| LTO and a regenerated profile | 391, 384, 379 | 782, 753, 737 | Holds |
| That, with plain mimalloc | 400, 391, 383 | 805, 778, 730 | |
| That, unchanged | 405, 376, 377 | 823, 733, 718 | |

- **GC: 4% of the gateway.** The index keeps one bit per record beside its usage counts, so a moved chunk needs one search instead of
  three, and a dead one none. A copy batch has 4 MiB, the next segment's allocation travels with a copy, and a seal with the next copy.
  CopyRecords fell from 0.27 to 0.13 per append. These were not measured apart.
- **Reads: not resolved.** A read of up to 8 MiB uses batches of up to 4 MiB, and prefers the targets that have most of a batch. Fixed
  batches of 4 MiB failed the test of a saturated link, and admitting a batch only if it fits the window left that link 10% idle. A
  batch now has at most half of the window.
- **Appends: not resolved.** The client's verified CRC32C is the chunk's CRC, which saves 0.3% of the samples, and three coroutines are gone.
- **The profile stays:** 4% over LTO alone. `allocator.cc` gained under 2% here, but 5.8% with randomized switching inside one cluster on
  Zen 5, which is the more precise method, so it stays.

A target that touched its floor for milliseconds made the log replace its standbys: 6,330 were discarded while 5,064 were used. The pool now
keeps them while three others are usable. In single runs at 7,000/s, etcd's cost fell from 37 to 60 µs per append to 18 to 31.

## Not built

| Idea | Reason |
| --- | --- |
| The barrier beside the data read | It shortens a GET by one round, but needs a second reply. Under load a barrier already shares an append's round |
| Incremental victim scores | The scan has 0.7%, and its cost per second does not grow with the load |
| Source locations in the move record, to save the last search | 0.4%, for about 12 more log bytes per move, which a full cluster of small objects can least afford |
| Joining a trip's chunks across triples | It [raised](garbage-collection.md) write amplification. Within a group, GC already sorts by trip |
| A higher limit on a client's unsent bytes | A trace showed that most GET bytes already leave in sends of over 1 MB |

## GC's constants

One cluster of the benchmark shape changed constants every 15 s, in a closed loop of 384. Cells are two phases of 5 s. The default ran first
and last, and its two results differ by more than most variants do.

| Variant | Write amplification | µs per append | Delayed writes |
| --- | --- | --- | --- |
| Default | 2.50, 2.69; 2.55, 2.66 | 801, 848; 752, 752 | 116,000; 70,000 |
| A throttle horizon of 20 ms, as in all rows below | 2.85, 2.91 | 813, 879 | 123,000 |
| More concurrent copies | 2.88, 2.95 | 857, 839 | 107,000 |
| Groups of 24 victims | 2.69, 2.62 | 839, 832 | 101,000 |
| 2.5% free instead of 1.5% | 2.85, 2.91 | 855, 805 | 76,000 |
| That, with the score linear in age | 2.71, 2.65 | 808, 783 | 50,000 |
| That, starting later instead | 2.56, 2.64 | 708, 745 | 41,000 |
| 4% free, groups of 32 | 2.91, 3.03 | 900, 863 | 75,000 |
| Starting at a pressure of 0.2 instead of 0.35 | 2.70, 2.72 | 793, 833 | 6,500 |

Wrong guess: that the throttle's horizon limited the rate. We also took these figures for a regression from 2.25, but write amplification
keeps rising after the usual warm-up, in 0.1.0's code too.

In an open loop at 17,500/s, no write was delayed after the first 12 s with the defaults. Starting at a pressure of 0.15, a horizon of 15 ms, or
both, left p99 at 11 to 19 ms and write amplification at 2.3 to 2.6 in the last two of three rounds, so the constants stay. Closer to saturation
many writes do wait for GC while cores are idle. An earlier start was not tried there in an open loop.

## The whole version

Before the profile was regenerated, three undisturbed pairs of runs gave 0.94 times 0.1.0's peak, 0.82 times its trip read rate, and 0.91 to 0.96
times its rates for a lone client and small objects. With the new profile, the one undisturbed pair gave 0.99, 1.03, and 0.98 to 1.09.
Only TLS with 4 KiB blocks gained clearly: 1.35 times in the closed loop.

## The load generator

Its search bisected below the closed loop's rate, so a server that trades latency for throughput could not show its peak. It now also searches
upwards. It takes 100 to 190 µs per append, so its 16 cores would supply four times the measured peak.
