# The I/O layer

## Problem

A replicated append crosses four sockets, and moving its bytes is a cost that no other layer can remove. The reference
is a roofline program with one blocking thread per connection, which relays 64 KiB to three sinks and does nothing
else. The aim was to use less CPU than it does, with HTTP and RPC included.

## Own Task and epoll loop instead of Asio

This was decided by reasoning; no Asio version was built.

- **Cancellation is destruction.** Hedged calls, timeouts and simulated crashes all destroy a suspended coroutine. With
  readiness I/O the kernel holds no pointer into a frame, so that is always safe. An Asio operation must complete first.
- **Compile time.** No header includes sockets, OpenSSL or Beast on behalf of protocol code. Beast parses heads in one
  file. The chunked decoder is our own, so that bodies are slices and no parser lives in an idle connection.
- **Control of batching.** `wait_for_flush()` resumes a writer after all ready tasks, so one `sendmsg` carries all
  that an iteration produced for a peer.

## Measurements

`bench/run_relay_benchmark 32 2`: microseconds of relay and sink CPU per append, over loopback, in three alternating
runs. The 32-vCPU EPYC VM was running compilers (load average 14 to 19), so differences under about 20 are noise.

| Variant | Runs |
| --- | --- |
| Roofline program (BBR, the host's default) | 138, 130, 135 |
| A: first version (BBR) | 216, 133, 166 |
| B: A with CUBIC | 194, 128, 126 |
| C: B with `std::vector` in `BufferChain` | 148, 131, 111 |
| C with one write per frame | 188, 176, 183 |
| D (kept): C without a free list of receive blocks | 132, 128, 132 |

With 256 connections: roofline 160, 156, 171; C 136, 152, 150; D 139, 132, 151. So the layer equals the roofline at 32
connections and is about 13% below it at 256. That misses the aim of a clear gain, and the roofline was not run with
CUBIC. Its sinks receive straight into storage, while ours copy once more, as a memory drive does.

- **Congestion control** was not on the list of suspects. A direct comparison gave BBR 188 and 213, CUBIC 145 and 161,
  Reno 139 and 172. The likely cause is that BBR paces with timers when the `fq` queueing discipline is absent.
- **Inline storage in `BufferChain`** was meant to save an allocation. Its move operations took about 5% of the
  profile's samples, because a payload is moved through several coroutine frames and results.
- **Write coalescing** is the largest gain, about 50. All five processes together, client included, make 2.7 `sendmsg`,
  3.2 `recv` and 0.8 `epoll_pwait2` calls and 0.4 context switches per append. Three quarters of the time is in the
  kernel, mostly in TCP processing, copies and wake-ups, so an io_uring backend was not tried.
- **A free list of receive blocks** was expected to avoid page faults. It did not: 214,000 faults per run with it and
  215,000 without. Added in 6466736, removed in 1c1febd.
- **A fixed 4 MB `SO_RCVBUF`:** 158 and 126, against 155 and 144 with automatic tuning. Not adopted.
- **`vmsplice` and `splice` from the relay to the sinks,** which avoid three copies: 153, 150, 145, 157, against 133,
  159, 148, 148 (load average up to 55). There was no gain, and the prototype was unsafe, because nothing reports when
  the kernel has released the pages. It was not committed.

An idle HTTP connection takes 1.8 KB of process memory (10,000 connections, each after one 64 KiB request), because all
connections of a thread read into one block. The cost is that a retained slice pins its 272 KiB block. Reads under
16 KiB are copied, which bounds the overhead of retaining a whole read at a factor of 17.

CRC32, CRC32C and CRC64NVME each take 1.7 to 1.8 microseconds per 64 KiB in cache, the last by AVX-512 carry-less
multiplication. Combining two CRCs at a repeated length takes 48 ns (32 bits) or 95 ns (64 bits).

## Detecting dead connections

A ping can wait behind megabytes of requests, so a deadline on pings alone would close healthy connections under load.
The server therefore sends unsolicited pongs while it has work, and the client counts any received byte. The client
counts silent checks instead of elapsed time, so that its own pause does not close every connection when it resumes.

## Simultaneous TLS handshakes

15,000 vehicles that connected over TLS to one gateway at once failed with 30 s request timeouts. On a busy machine the
gateway logged missed heartbeats and its ranges changed owner. The HTTP server began every accepted handshake at once,
so it now starts one per loop iteration. A limit on handshakes in progress was not built, because silent clients could
hold all of its permits.

The same run still failed afterwards on that machine, with six range failovers, and the generator itself stalled for
seconds. An earlier run had shown why it can: 15,000 connections and their retries to one address exhaust the ephemeral
ports. `bench/compare tls-reconnects` therefore spreads the vehicles over all gateways. The gain from pacing alone has
not been measured.

Pacing does not help if the ClientHellos arrive after the connections. epoll returns ready sockets in FIFO order, so a
heartbeat reply then waits for every client. RPC and etcd sockets are now also in a second epoll set, which is read
whenever the first returns a full batch, and the batch is 64 events instead of 256. The two were not measured apart, nor
was their cost per request. Single runs, at load averages of 60 to 120 on 32 cores:

| Load on one gateway | Before | After |
| --- | --- | --- |
| 15,000 prepared ClientHellos (`test_overload.py`) | The test fails at an S3 request | It passes |
| `bench vehicles`, 15,000 connections | One failover | None, but 9,030 appends timed out |
| 60,000 appends/s offered on 8,192 connections; the closed loop reaches 7,150/s | Not run | 8,100/s, no failover, 162 MB in all gateways, waits of up to 4.2 s |

In a repetition of the second row the generator was busy throughout and got about one core, which is the likely cause of
its timeouts. The third row had no 503: the backlog stays in the kernel, where request admission does not see it.
