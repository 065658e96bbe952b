# Following a live trip

## The problem

Version 0.3.0 answered a GET with the size that the trip had at that moment. On a 30 s recording ffmpeg stopped after 6 s, and Chromium
reported a decode error. Polling with ranges worked, but 157 of 230 polls got 416, which did not say whether more would come.

The goal: one GET streams committed bytes until the close, across failovers. 10,000 followers stay within 100 ms of the acknowledgement
at p99. A stalled follower holds no buffer, and appends cost no more while nobody follows.

## How a follower learns of an append

| Option | Result |
| --- | --- |
| Poll the owner | Not built. 100 ms for 10,000 trips means over 100,000 barrier reads per second |
| A read that the owner holds until the object grows | Not built. The sender reports an owner as unresponsive after 100 ms, the wait would count as latency in the owner's credits, and a connection stops reading at `max_concurrent_calls` |
| The owner pushes the bytes | Not built. It saves a read, but needs flow control and replay after a failover, and makes the owner send each payload to each gateway |
| **The owner pushes a hint, and the subscriber reads** | Chosen |

A hint carries only keys, so correctness does not depend on it: every byte and the close come from ordinary reads of one version, which pass the
barrier, verify checksums and survive GC's moves. A lost, duplicated or stale hint costs only time.

- A subscription belongs to a gateway *thread*, not to a range. It can be made while the range recovers, and needs no handover.
  The subscriber subscribes and then reads, and repeats both when the key's owner or epoch changes.
- It lasts 25 s, and is renewed every 10 s. The reply's token changes with each change of the object, so a renewal finds a lost hint, and an idle trip causes no read.
- Followers of one version on one thread share a feed. It reads each append once, and keeps the bytes only while the waiting followers run.
- Without subscriptions, a commit costs one indirect call and a test for an empty map. That was not measured.

## A stalled follower holds no buffer

A download reads ahead and then blocks in a write. A follower first waits until its socket is writable, and reads only as much as the kernel will accept.

**Wrong guess:** that this is the free part of the send buffer. The first version blocked in a write with 70 KB queued in a buffer of 2.6 MB, because the
server also sets `TCP_NOTSENT_LOWAT` to 128 KiB. The test found it: a follower that is blocked in a write does not notice a deletion.

The price is that catching up has one read in flight: 150 and 220 MiB/s over loopback, against 1,050 and 1,240 for a download.

## Proxies and players

- A chunked body has no keep-alive that a proxy forwards, because an empty chunk ends it. So both configurations have a timeout of 7 days for followers.
  With HAProxy's timeouts shortened to 1 s, a silence of 3 s ended the stream without that line, and not with it. nginx's 5 s are in the tests.
- HTTP/1.0 is refused, because an abort there looks like the close.
- ffmpeg 5.1 sends `Range: bytes=0-`, and fails on fragmented MP4 with "moov atom not found", apparently because it takes the `*` of RFC 8673's `Content-Range`
  for a size of 0. `-seekable 0` avoids that. MPEG-TS and Chromium need nothing.
- The operation is named `FollowObject`, so that durations of hours stay out of GetObject's histogram.

## Measurements

**These are only indications.** The build was unoptimized (-O1). Two single-threaded gateways, three memory targets and the Python clients shared four cores of a
machine whose load average was 80 to 140. The delay is from the appender's receipt of its 200 to a follower's receipt of the last byte. Each run lasted 8 or 10 s, and delivered every append.

| Trips x followers | Appends | p50 | p99 |
| --- | --- | --- | --- |
| 10,000 x 1 | 620 and 900/s of 16 KiB | 0.3, 0.4 ms | 7.8, 5.4 ms |
| 100 x 100 | 50/s of 4 KiB | 0.6 ms | 3.5 ms |
| 1 x 10,000 | 1/s of 1,000 bytes | 48 to 76 ms | **189, 149, 133, 159 ms** |

The last row misses the goal. One append there is 5,000 sequential socket writes for each thread, so the delay should fall with the number of gateway threads.
It needs a run on an idle machine. Its last two runs used the kernel's receive timestamps, which ruled out the Python reader as the cause.

A gateway's memory grew by 7.6 KB for each waiting follower, and by 8.4 KB for each of 1,000 that stalled in a trip of 64 MiB.
