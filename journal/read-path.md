# Reads, small objects and large PUTs

The method and the units are those of [build-flags.md](build-flags.md).

## Problem

4 KiB GET and HEAD missed five times the best peer's rate per core, and less than half of the main job's CPU was appends.

On a cluster of 12 GiB, appends alone cost 348 µs. Reads, small objects and deletes raised that to 507, and 85% fill to 545,
at a write amplification of only 1.13. Each append came with 0.07 trip reads of 1 MB, 0.1 PUTs and 0.17 DELETEs.

| Share of the CPU | HEAD | 4 KiB GET | 128 MiB GET |
| --- | --- | --- | --- |
| `sendmsg`, including the peer's TCP input and wake-up | 33% | 32% | 65% |
| Of which copying and zeroing pages | | 1% | 29% |
| `recv` and `epoll_wait` | 13% | 11% | 16% |
| User space | 48% | 53% | 17% |
| Of which the index | 3% | 5% | |
| Target processes | 17% | 23% | 35% |

We had blamed forwarding. But a HEAD uses targets only for its read barrier, which therefore costs 17% and the gateway's side
of those messages. A GET adds a request to a target that rarely shares a packet.

## Kept

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| Chunk cache, and no read-ahead tasks for a single batch | 4 KiB GET, Zipf over 60,000 objects | 106, 102, 101 | 98, 89, 86 |
| No barrier round while another round is in flight | HEAD | 69, 70, 68 | 67, 63, 62 |
| Zero-copy replies of targets | 1 MiB GET, nearly uniform | 1,512, 1,350, 1,312 | 1,400, 1,188, 1,172 |
| First batch of 1 MiB instead of 256 KiB | The same | 1,512, 1,350, 1,312 | 1,398, 1,193, 1,149 |
| MD5 of concurrent bodies in vector lanes | 4 KiB PUT, 512 in flight | 102, 108, 120 | 95, 106, 112 |
| | 64 KiB PUT, 128 in flight | 452, 395, 458 | 376, 341, 371 |
| | 1 MiB PUT, 64 in flight | 5,692, 4,930, 4,743 | 4,665, 4,526, 4,128 |

The two builds of the 1 MiB GET also limited barrier rounds. None of the read changes moved `fleet` by more than the noise.

- **The chunk cache** needs no invalidation, because its key is a location and a content tag, and the owner still supplies
  both after a barrier. It admits a chunk at its second read within the cache's capacity, so scans pay no copy. In `fleet` it
  served 2% of the bytes for 0.1% of the CPU: a trip is read about once, through any of 12 threads. It could hide lost replicas
  from the simulator's reads, so scripted scenarios and three quarters of the seeds disable it.
- **Zero-copy replies** [had lacked](hot-path.md) a signal that the peer has read the bytes. A receipt frame is that signal, and
  usually travels with the next request. Responses to S3 clients are still copied: a local client reads the sender's pages
  after TCP has acknowledged them, may pipeline its next request, and need not verify a checksum.
- **Full first batches** at first applied to every read, and each stalled reader of a trip then held 4 MiB. They now apply to
  reads of at most 8 MiB.
- **MD5** of 64 KiB takes 111 µs in OpenSSL on a busy host, and 200 µs for eight bodies in AVX-512VL lanes. The first version took
  300, because the compiler moved two additions into each step's dependency chain. Debian 12 has no multi-buffer MD5 library that
  we know of. A single upload gains nothing.

## Result

cc7d890 against these changes, the build flags and the other work of that period, which includes round pacing and receive
buffers in huge pages. The first two rows are alternating runs with 4 gateways of 2 threads, 8 targets and 150,000 objects.

| Workload | Before | After |
| --- | --- | --- |
| 4 KiB GET | 129, 128, 137 | 100, 110, 114 |
| HEAD | 74, 77, 81 | 59, 60, 67 |
| 1 MiB GET | 1,173, 1,141, 1,147 | 873, 806, 847 |
| 16 readers of two trips of 64 MiB, in ms | 67, 67, 66 | 51, 49, 49 |
| `fleet` at 30% full | 535, 457, 475 | 524, 372, 370 |

Targets are now 7% of a HEAD. The kernel is still half, mostly in `sendmsg` to clients and owners. No function of ours
exceeds 1.5% by itself.

## Tried and dropped

| Variant | HEAD | 4 KiB GET |
| --- | --- | --- |
| Reference (concurrent runs on busy cores) | 100, 100, 99 | 141, 150, 127 |
| Prefetch the frames of a coroutine's callers when it resumes | 104, 95, 82 | 144, 139, 133 |
| Prefetch a frame when it is allocated | 110, 98, 97 | 181, 141, 136 |

Neither prototype was committed. Allowing a barrier round beside append rounds, but not beside another barrier round, gave
69, 67, 62 for HEAD.

## Other workloads

One run each, before the MD5 change and PGO, on the default cluster with file drives, at a load average of 50 to 67 on 32
cores. They show where the cost is, not what the product can do.

| Operation | Median time | Server CPU |
| --- | --- | --- |
| Upload of 512 MiB: AWS CLI, s5cmd, rclone, one PUT | 8.7, 3.7, 8.0, 4.7 s | 5.6, 4.6, 5.7, 4.7 s |
| Download: the same clients | 3.3, 1.1, 0.6, 0.5 s | 0.8, 0.6, 0.5, 0.5 s |
| CopyObject of 512 MiB | 3.0 s | 3.2 s |
| 4 KiB range of 512 MiB; last 64 KiB of an open trip | 0.8, 0.8 ms | 0.7, 0.8 ms |
| LIST of 1,000 common prefixes; of 1,000 keys | 2.5, 1.5 ms | 2.6, 1.6 ms |
| DeleteObjects of 1,000 keys | 118 ms | 72 ms |

On idle cores with memory drives, one sequential client waited 0.67 ms per append and 0.54 ms per 4 KiB GET. Appends of 1 KiB
and 1 MiB cost 108 and 2,688 µs at saturation.
