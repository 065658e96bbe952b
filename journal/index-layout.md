# Index layout

## Problem

A gateway owns 300 million objects and 500 million chunks in memory. The budget is 80 resident bytes per small object
with a 50-byte key, an MD5 and a CRC32, and 6 per appended chunk. The key and the two digests alone are 70 bytes. An append
should cost about 1 µs, and no background step should hold the thread for much more than 0.3 ms.

All figures come from `index_benchmark` ([commands](figures-of-0.1.0.md#the-index-alone)). They are single runs on a machine with a load average of 18 to
60. Byte counts are repeatable; times of unchanged code varied by up to 50%.

## Choices made by reasoning, without building the alternative

- **Runs are lists of tables with key intervals.** Splits need intervals anyway. With them a merge replaces 8 MiB at a time,
  which bounds its extra memory and makes every intermediate state a valid checkpoint.
- **Chunks are logical entries, not per-object extent lists.** An append or a GC copy is one small entry, and a seek stops at
  the chunk that contains an offset, so no operation depends on the length of the trip, except its deletion.
- **Uploads have their own section** and no tombstone of their own for a dropped stream. Otherwise every DELETE would add
  an entry there, and listing uploads would cost time in the number of deletions.
- **Garbage is stored entries minus exact live counters.** Tombstone counts alone would miss that one tombstone hides
  12,000 chunks.
- **An append proves once per memtable that it is at the end of its stream.** Exact usage needs the previous location of
  each chunk, which would otherwise be a search of every run for every append.

## Measured changes

| Change | Workload | Before | After |
|---|---|---|---|
| Bloom filter per resident block, 8 bits per key | PUT, 900,000 objects | 5.8 µs | 3.6 µs |
| | Resident bytes per object | 84.2 | 85.0 |
| A seek compares each name once; a scan seeks the next name | Scan of 1,000 trips of 1,000 chunks | 1.62 ms | 1.57 ms |
| 512 instead of 1,024 entries per step (measured at 900,000 and 10 million objects) | Step p99 | 0.60 ms | 0.29 ms |
| 5-bit instead of 6-bit key symbols where the alphabet allows | Resident bytes, 10 million random keys | 81.3 | 75.9 |
| | Resident bytes, 10 million structured keys | 67.1 | 63.4 |

## Wrong guesses and remaining gaps

- I expected 6-bit symbols to bring random keys under 80 bytes. The encoded size was 76.8, but the filters, block metadata
  and allocator add about 4 bytes. Random keys over more than 32 symbols still take the 6-bit path, so expect about 81.
- I expected name comparisons to dominate the seek that skips a trip. Removing them gained nothing measurable. A scan costs one
  seek per trip and run, 7.5 ms per 1,000 open trips of 12,000 chunks in 5 runs. A separate section for object entries would
  remove it, but would store the key of a one-chunk object twice. It was not tried.
- Small indexes miss the byte budget: about 10 to 20 MB stay resident beyond the encoded size, probably freed memtable memory
  that the allocator keeps. At 900,000 objects that gives 85 resident bytes for 61 encoded.
- An append takes 1.4 µs at 1,000, 3,000 and 12,000 chunks per trip (1.1 to 1.4 µs over several runs). 100,000 was not measured.
- The p99.9 of step times was 0.5 to 0.6 ms in one pair of 10-million-object runs and 4.3 ms in the other. The timer is wall
  time on an oversubscribed machine, so preemption is the likely cause; that was not confirmed.

## Checking the checker

The randomized test failed under each of three injected bugs: subtracting chunks that the usage scan had not reached, dropping
tombstones in a merge that excludes the oldest run, and not narrowing a source's interval. Without them it passed 600 seeds.
