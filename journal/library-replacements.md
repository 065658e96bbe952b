# Code that replaces a library

Each hand-written replacement stays only while it saves 3% of the CPU time of the main job, or of its own benchmark row.

| Code | Replaces | Gain | Method | Kept |
| --- | --- | --- | --- | --- |
| `allocator.cc` | mimalloc alone | 5.8% of the targets' CPU on the main job | [Randomized switching in one cluster](append-path.md). [Alternating runs](gateway-cost.md) had shown under 2% | Yes |
| | | The allocator's share of the servers' samples is 2.9, 2.9 and 2.6% with it, and 9.1, 9.0 and 9.0% without | Below | |
| `runtime/gcm_provider` | OpenSSL 3.0's AES-GCM | The ciphers' and hashes' share is 6.1, 5.8 and 5.9% with it, and 10.7, 10.5 and 10.4% without | Below | Yes |
| `copy_with_crc32c` | `memcpy`, then ISA-L | 18 and 15 of about 430 µs per append | [Randomized trials](target-batches.md) | Yes |
| MD5 in vector lanes | OpenSSL's MD5 | 14 to 19% of a 64 KiB PUT, and 8 to 18% of a 1 MiB one | [Three pairs of runs](read-path.md) | Yes |
| An AVX-512 loop for CRC32C alone | ISA-L | 0.6% | [Randomized switching](append-path.md) | Deleted earlier |
| CRC-64/NVME | Nothing: ISA-L 2.30 lacks that polynomial | | | Yes |

`protocol/wire_format.h` has no measurement of its own. It came with the fixed layouts of forwarded writes.

## Method

One binary had a switch for each of the two. The row `tls` ran six times, alternately with both on and both off, on four cores of a machine with a load of about 100.
`perf` sampled the servers for 8 s of each run, about 11,000 times.

Totals resolved nothing there: one pair had 749 µs per append with the provider and 648 without, because the rate and the write amplification differed. Shares of one run's samples
repeat within 0.3 points. They omit effects on the caches, and the allocator's figure without the cache includes the call of the empty cache, so it overstates the gain.
