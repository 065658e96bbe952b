# Overload

All figures are from 2 gateways of 3 threads and 6 targets on 8 cores, with clients on 4 more, on a host whose other
cores were busy. Sequential runs varied by about 20%.

## Timeouts instead of 503

At twice the capacity, clients with a 0.5 s timeout never saw a 503. The guess was that requests waited in socket buffers,
ahead of admission. It was wrong for `fleet`: HEAD took 25 ms while appends took 900. Writes waited for their owner's
window, which was treated like a failover and held for 4 s, and then up to 1 s in the write throttle.

| Option | Decision |
| --- | --- |
| A lower limit on requests per thread | Not built: requests held during a failover would use it up and block healthy ranges |
| Refuse at the owner, by the throttle's delay | Not built: the payload has already been forwarded |
| Refuse on arrival when the queue is long | Not built: a client that retries at once would resend 64 KiB continuously |
| Refuse after 200 ms in the window's queue, counting only time in which the owner served others; shrink the window while latency exceeds 100 ms | Chosen. The two parts were not measured apart |

`bench/compare overload`, 16,000 appends/s offered with up to 4,096 in flight:

| Version | Goodput / closed loop | 503s | Timeouts | Longest wait | Gateway memory |
| --- | --- | --- | --- | --- | --- |
| Before | 106% | 0 | 26,133 | 3.5 s | 254 MiB |
| After | 110% | 78,392 | 145 | 3.2 s | 403 MiB |
| Before | 105% | 0 | 29,587 | 3.5 s | 389 MiB |
| After | 116% | 65,346 | 1,597 | 3.5 s | 883 MiB |
| Before | 95% | 0 | 28,720 | 4.2 s | 250 MiB |
| After | 109% | 63,295 | 608 | 2.8 s | 874 MiB |

The longest wait includes retries, so refusing does not shorten it. Memory rose, probably because requests are now read
instead of timing out. The last two "After" runs include unrelated changes to GC and buffers; their memory was 330 MiB
before the overload, and constant during it.

### When the event loop is the bottleneck

With appends alone the backlog is in the kernel. An eventfd that queues behind the clients in epoll measures it. At 40,000
appends/s offered on 8,192 connections, nearly three times the capacity, that is only a partial remedy:

| Requests ahead before refusing | Delay before the 503 | Listener prioritized | Goodput / closed loop | 503s | Timeouts |
| --- | --- | --- | --- | --- | --- |
| 512 (chosen) | None | No | 88% | 40,163 | 28,713 |
| 512 | None | Yes | 82% | 40,255 | 22,778 |
| 256 | None | Yes | 81% | 45,583 | 21,041 |
| 256 | 200 ms | Yes | 85% | 31,274 | 25,842 |
| 128 | None | Yes | 90% | 48,240 | 19,415 |
| 128 | 200 ms | Yes | 93% | 40,564 | 21,455 |

Each is one run, and none is clearly better. A new connection needs two or three passes through epoll's queue, which
probably explains the timeouts. In two other runs goodput was near zero for 2 to 3 s while the connections opened; the
cause was not found. In a run on a slower host the windows shrank and took over, with 913 timeouts. A lower target
latency might therefore help, but would limit slow drives; it was not tried.

On a single thread, a closed `fleet` loop of 256 appends got no 503. One of 512, with its reads and deletes on top, got
1,836 in 6 s.

## TLS reconnects

Pacing the start of handshakes ([io-layer.md](io-layer.md)) left 64 ClientHellos in one iteration. Now the step that
answers one waits in a queue, and runs alone or for a quarter of the iteration. Worker threads would isolate the loop
completely, and were not built. 15,000 prepared ClientHellos to one gateway, beside 100 vehicles that send 500 appends/s:

| Key exchange | Version | Failovers | Vehicles' p99 | Longest wait | CPU per ClientHello |
| --- | --- | --- | --- | --- | --- |
| P-384 | Before | 4 | 7,078 ms | 9,815 ms | 3.7 ms |
| | Queue | 0 | 68 ms | 149 ms | 3.5 ms |
| | Queue, descriptor table | 0 | 29 ms | 148 ms | 2.9 ms |
| P-256 | Before | 0 | 664 ms | 1,339 ms | 0.58 ms |
| | Queue | 0 | 50 ms | 139 ms | 0.46 ms |
| | Queue, descriptor table | 0 | 7 ms | 33 ms | 0.49 ms |

- **The cost is the group.** The host's OpenSSL configuration prefers P-384, for which OpenSSL 3.0 has only generic
  arithmetic. That is the operator's policy, so ZoneStore does not override it. With P-384, three threads answered only
  7,000 to 9,000 within the 10 s limit.
- Each handshake also searched the trust store's directory for issuers. The "Queue" rows include that fix.
- **Descriptor table.** A stall of 120 to 165 ms preceded the handshakes. In a process with threads, doubling the table
  waits for an RCU grace period. It is now grown at startup.

`bench/compare tls-reconnects` with 7,500 vehicles had no failover, but took 25 s with 3,995 retries. The generator used
47 s of CPU on its four cores, so its own P-384 handshakes probably set that time.

## Stalled readers

The `connections` row mixed three causes. Appends at 3,000/s to one gateway, one run of 5 s each:

| Clients | p99 | Resident memory of the gateways |
| --- | --- | --- |
| 500 vehicles | 8.8 ms | 86 MiB |
| 15,000 vehicles | 12.0 ms | 116 MiB |
| 500 and 100 slow senders | 7.6 ms | 114 MiB |
| 500 and 100 stalled readers | 80 ms | 405 MiB |
| The same with `TCP_NOTSENT_LOWAT` of 128 KiB (chosen) | 19 ms | 140 MiB |

Read-ahead grows with the bytes that a client has accepted, but the kernel accepted 4 MiB for a client that read nothing.
One stream's trip read was not slower with the limit: 2.3 and 2.4 GB/s against 1.8 and 2.0.

Later runs of 10 s on a quieter host gave a p99 of 1.36 ms for 500 vehicles, 1.47 for 15,000, 1.34 with slow senders and
2.05 with stalled readers, which all start in the first second. All three together gave 3.9 and 5.0 ms against 1.1, so
the target of 1.2 times is still missed, and the parts do not explain the whole.

### Page faults and `connect()`

These runs had 9 server cores and 4 client cores, while the host's other cores were saturated. The longest wait of each
250 ms showed that nearly all of the effect lay in the first second, when the slow clients start.

| Side | Cause | Change | Its own effect |
| --- | --- | --- | --- |
| Gateway | A stalled reader held 1 MiB of read-ahead. The first access to a huge page takes 8.6 ms if the hypervisor has to supply it, and otherwise 0.08 ms | One batch of 128 KiB is read ahead until the client has accepted 512 KiB | 100 readers add 26 MiB, not 102. p99 of 4 s runs: 16.9, 4.2 and 7.6 ms before; 4.4, 5.4 and 13.2 after |
| Both | The same faults, whenever the pool of receive buffers grows | 16 MiB per thread are made resident at startup | In the servers, on top of the first: 4.4, 4.4 and 5.1 ms. Not measured alone in the generator |
| Generator | Linux tries all 14,116 even source ports before an odd one. Beyond that count, `connect()` took 0.7 to 1.4 ms instead of 0.02. This is why the parts did not add up | `IP_LOCAL_PORT_RANGE` | The slow clients add 12 µs of generator CPU per append, not 57 (one run) |

The first change adds about three round trips to a read of over 8 MiB; that cost was not measured. Shorter reads still
start with large batches, so a stalled one can hold 4 MiB until a quarter of the thread's budget is in use.

The p99 in ms of 15,000 vehicles with slow clients / that of 500 vehicles, in runs of 10 s:

| Reference phase | Before | After |
| --- | --- | --- |
| The cluster's first; versions alternated | 4.5 / 7.0; 7.8 / 2.5; 7.0 / 2.3 | 2.1 / 2.4; 2.6 / 3.2; 4.2 / 4.7 |
| Its second | 6.3 / 2.3 | 2.8 / 2.5; 2.8 / 2.7; 2.5 / 1.7 |

The first phase contains the initial range splits, which flatters the ratio, so the row now uses the second. The ratios are
then 1.09, 1.02 and 1.51. In the last run the median and the CPU per append were also a fifth higher, and the first second was no
worse than the others, which suggests that the host slowed down.

The p99.9 still rises from 5 to over 20 ms in runs where the controller rebalances the ranges for the new keys: each change
takes 15 to 40 ms.

## Credits from the owner

The figures from here on are from the rows `burst`, `greedy-reader`, `lone-reader` and `gateway-outage` of `bench/compare`, with 4 gateways of
one thread and 6 targets on 6 cores, and 6 GiB of memory drives. The host's other cores were saturated, so the peak rate varied
between 2,100 and 4,000 appends/s. Each figure is one run. Only 0.1.0 was built with PGO.

Each sender used to shrink its own fixed share of 24 MiB, and only above 100 ms. Only the owner knows its rate and its senders, so its
replies now carry a credit. The clock bound that [fences late mutations](late-mutations.md) also gives it each request's delay in the link
and the socket.

| Attempt | Result |
| --- | --- |
| A window of 24 MiB that shrinks under a standing queue | A lone sender got all of it. In the simulator, on a link of 5,000 packets/s, probes then timed out and the range failed over |
| Also only 512 KiB before the first reply, because each mutation then needs a confirmation | I blamed the confirmations, but the failover remained. Kept anyway |
| A window that starts at 6 MiB and follows 200 ms of the measured rate | No failover. Chosen |
| Less than one request in flight per sender, by pacing | Not built. With 768 senders an owner's queue can therefore reach 768 requests |

**Starvation.** On 20 machines with one of four gateways left, single writes waited 25 s, because every retry had the same small chance.
A thread now remembers a refused key's first arrival and serves the oldest first. In `RefusedWritesDoNotStarve`, with a mean wait of
907 ms, the longest fell from 4,462 to 948 ms. A retry that reaches another thread starts again there.

| Row | Two runs each, unless stated |
| --- | --- |
| `burst`: p99 after / before, ms | 23.8 / 19.5; 34.8 / 34.8 |
| `gateway-outage`: goodput / closed loop of one gateway | 2,074 / 1,580; 2,404 / 1,904. That closed loop understates the capacity: goodput was 99% and 95% of the offered rate |
| `repair` under overload with 4 KiB chunks, one run | Three copies after 25.5 s, including the grace period. Goodput fell from 29,500 to 6,400/s meanwhile |

## A greedy reader

With 0.1.0, one reader with 128 streams took 4,705 MB/s and raised the append p99 from 5.2 to 1,278 ms. A limit on thread utilization
would miss a saturated link or drive, and a fixed latency target would not suit both memory and disks. So each thread measures the append
latency while reads are held at a guaranteed rate, in one interval per second, and allows more only while the latency stays near that.

| Attempt | p99 during / before, ms | Greedy reader, MB/s | Lone stream at a low load, MB/s (0.1.0: 1,969) |
| --- | --- | --- | --- |
| Pace each batch of up to 1 MiB before it is sent | 1,229 / 406, already saturated | 1,273 | |
| Turns of 128 KiB, and a baseline of at most twice the minimum plus 3 ms | 80.9 / 8.1 | 434 | |
| Pace before the fetch, with one small batch ahead | 8.6 / 4.4; 32.3 / 6.1 | 673; 504 | 82 |
| Slow start, and a tolerance of at least 0.5 ms | 23.8 / 6.0 | 592 | 255 |
| Two streams per thread are never paced; the limit rises by 5%, not 15% (chosen) | 51.2 / 25.6 | 433 | 1,608 |
| The same, measured within one phase of the generator | 11.9 / 18.9; 22.8 / 10.1; 15.0 / 3.3; 17.4 / 6.9 | 261; 159; 208; 215 | 1,795 |

- The goal of twice the earlier p99 is missed in three of the last four runs. In the second, server CPU per append rose by 30%, which at 70% load
  leaves little slack. The first three ran with `SCHED_BATCH`, which was removed afterwards.
- Equal turns synchronize the streams, so their read-ahead arrived all at once. That is why pacing the sends failed.
- All rows but the last include an artifact. Between two phases the generator stops appending until its reads end, which turned the pacing off
  for a moment. The slower increase may therefore have been unnecessary; it was not measured alone.
- **The cost falls on other readers with the same credential.** They share by stream, so in the last run the main job's reads fell from
  160 to about 100 MB/s, and up to 500 per second exceeded the generator's timeout of 0.5 s. Another credential gets an equal share whatever
  its stream count.
