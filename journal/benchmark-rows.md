# Rows for links, defaults, large bodies and backlogs

## Problem

The peak over loopback measures CPU. It cannot show that an appended byte leaves a gateway 5.5 times, that the default zones are too large for a small
cluster, or how a backlog drains. Work on those needs short commands that run two versions under one generator.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Starting gateways behind links | `cluster up`, then restart the gateways in namespaces that route 127.0.0.1; write the configuration | Write it. `cluster up` knows only loopback, and a server may one day treat loopback peers differently |
| Removing the namespaces | `ip netns` with a cleanup; unnamed namespaces | Unnamed ones, which end with their processes. The bridge is in one too, so the host's network never changes |
| When the links are limited | Always; only while measuring | Only then. The fill and the warm-up write 41 GB, which takes two minutes at 5,000 appends/s. The row takes 48 s |
| Counting traffic | The device's counters; the queue's | The queue's, which include the headers of each packet of an offloaded segment |
| CPU at 10,000/s | One phase after the warm-up; the second of two | The second, because GC first recovers from saturation. `main` and `owner-routing` include it, since the set-up is half of their time |
| Client for large bodies | boto3; the C++ generator; `http.client` with the audit's signer | The last. The generator has no multipart upload, and boto3 computes checksums while it is timed. The client's own limit was not measured |
| End of an outage | The first acknowledgement; the last range that serves | See below |

Only the chosen options were built, except in the last row. The warm-up stays at twice the live bytes in every row, because write amplification depends on it.
`production`, `wide` and `file-peak` lost their two phases at low rates, which no plot used, and in which GC gained a lead before the closed loop.

## The end of an outage

The first version ended the outage at the first acknowledgement. A write with one other ahead of it then waited 5.3 s against a bound of 5.2 s, because ranges return
at different times. No queue could meet that bound, so the outage now ends when the status shows every range serving. Starting the
gateways one by one and polling make that time a little late: in all three runs the longest append latency was 0.1 to 0.2 s below it.

## Baseline

Servers of 0.3.0 (8633cd7), on an idle virtual machine with 32 AMD EPYC cores. Every answer was verified, and no request failed.

| Row | Figure | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| `main` | Peak appends/s | 17,845 | 18,093 | 19,751 |
| | µs at 10,000/s; p99 in ms | 995; 10.6 | 973; 6.5 | 903; 6.2 |
| | Closed loop: appends/s; µs | 23,473; 569 | 22,735; 600 | 21,291; 644 |
| `link-limited` | Appends/s; chunks out; Gbit/s out per gateway | 4,900; 5.53; 1.78 | 5,044; 5.52; 1.82 | 5,057; 5.53; 1.83 |
| `link-limited-owner`, at 7dd0d6f | The same | 6,269; 4.62; 1.90 | 6,237; 4.62; 1.89 | 6,251; 4.63; 1.90 |
| `default-cluster` | Appends/s; write amplification | 1,029; 4.38 | 2,307; 3.52 | 1,953; 3.47 |
| `wide-default-zones` | The same | 9,721; 8.87 | 9,570; 9.14 | 9,563; 8.38 |
| `trip-read` | GB/s | 2.19 | 2.53 | 1.84 |
| `multipart` | GB/s; server CPU s per GB | 0.81; 4.4 | 0.79; 4.6 | 0.72; 5.0 |
| `copy` | The same | 1.17; 2.7 | 1.04; 2.9 | 0.95; 3.4 |
| `outage-backlog` | Outage; longest append latency, in s | 5.98; 5.87 | 5.70; 5.54 | 6.03; 5.87 |
| | Latency / bound | 0.97 | 0.96 | 0.94 |
| | Largest backlog; seconds to drain it | 67,358; 6.1 | 64,735; 5.0 | 73,212; 10.1 |
| | Rate while draining / peak | 132% | 141% | 107% |

- `link-limited` agrees with an independent reviewer's (a model's) own script, which gave 5,300 appends/s, 3.3 chunks in and 5.5 out.
- `default-cluster` varies by a factor of 2.2, probably with the shared disk. Three runs cannot show a smaller gain, but write amplification varies less.
- The peak is noisy because one bad phase ends the search above it: run 1 failed at 18,778/s with a p99 of 34 ms, and run 3 passed 19,694/s.
- 0.3.0 meets the bound in `outage-backlog`. The row has at most 1,024 writes in flight, one per open trip, and the rest wait in the generator in their order. Waits
  caused by many more trips need `--fleet open-trips=N --fleet max-connections=N`, which was not measured. The drain can exceed the peak, which is the rate at a p99 of 25 ms.

## A cluster that was too small

With `--drive-mib 128` on six targets, `link-limited-owner` had eight gateways on 3,072 zones of 1 MiB. 0.3.0 answered 507 for 30 s at a live fraction of 0.839. The generator deletes only
after acknowledged appends, so it could not continue. It happened in one of two runs on that shape, and was not diagnosed.
It resembles the limit of [targets with few zones](bugs/few-zones-refuse-writes.md).
