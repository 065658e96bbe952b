# The cost of TLS

## Problem

With TLS the main job cost about 90 µs more per append, for 141 KB encrypted or decrypted.

| AES-128-GCM in 16 KiB records, one core of a busy Zen 5 | GB/s | µs per append, calculated |
| --- | --- | --- |
| OpenSSL 3.0, which has no VAES code | 2.4 | 59 |
| Intel's Multi-Buffer Crypto library 1.3 | 11.4 | 12 |

## Options

| Option | Outcome |
| --- | --- |
| Kernel TLS | The test machine's kernel lacks it, and OpenSSL 3.0 cannot receive TLS 1.3 through it |
| Our own record layer after the handshake | Not built. It would also save three copies, about 2% of the CPU, but would duplicate key updates and alerts |
| **An OpenSSL provider for the one cipher** | Kept. Tests compare it with OpenSSL's own, and connect with TLS 1.2 and 1.3 |

Its first version hung TLS 1.2 handshakes: it did not report the tag length, and OpenSSL then assumed 13 bytes without an error.
No test had used TLS 1.2.

## Result

In a profile of the main job with TLS, 4 KiB blocks, and a connection and credentials per vehicle, AES-GCM has 1.7% of the servers'
samples, the rest of OpenSSL 3.6%, and its copies about 1.6%. The only comparison of totals ran on contended cores and resolved
nothing: 961 and 1,084 µs before, 996 and 1,020 after. The gain does not depend on NICs or drives, but needs VAES and AVX-512.

Wrong guess: that OpenSSL 3.0's locks made a handshake cost 3 ms. The test machine's `openssl.cnf` prefers P-384, which OpenSSL 3.0
computes with generic big numbers: two thirds of a handshake. X25519 takes 39 µs. The key exchange groups are the operator's policy, so
ZoneStore does not override them.

## The tail with TLS (0.4.0)

TLS raised the p99 at 10,000 appends/s from 3 to 15 ms, although it adds only 28% to the CPU. So some iterations of the event loops had to be long.

The machine had a load average of 80 to 170, at which the p99 was 40 ms or more with any variant, so latencies resolved nothing. Instead a temporary probe logged each iteration that used over 1 ms of
its thread's CPU time, which preemption does not change. The runs had two gateways of one thread, 500 appends/s and 5 or 6 measured seconds. There are two causes.

**1. Handshakes.** In `fleet`, 2% of the appends follow a reconnect, in groups of 8 vehicles: 25 handshakes per second at 10,000 appends/s. With P-384, each side computes for milliseconds.
A gateway thread ran one handshake per iteration. The generator has the same code without that limit, and a group belongs to one of its threads. That thread's stop counts as the latency of every append
that was due, so part of the tail was the generator's own.

| 6 handshakes/s | Gateways: ms per second in long iterations; the longest | Generator |
| --- | --- | --- |
| Handshakes on the loop | 34, 55; 16 ms | 21, 26; 14 ms |
| On worker threads | 24, 22; 7 ms | 1, 1; 2 ms |

The public-key steps now run on [worker threads](../src/runtime/computation.h), also between nodes. The workers have `SCHED_BATCH` and a nice value of 5 above the process's, so they keep the earlier
quarter of a contended processor. A server's loop has two steps in progress, so a storm of clients does not queue ahead of other computations. The key exchange groups remain the operator's policy.

**2. Reads.** The first guess was that handshakes explain everything, but the gateways' long iterations remained without any reconnect. A stream yielded after 2 MiB, all of which one iteration encrypted and copied.

| No reconnects | Gateways: long iterations per second; their ms per second |
| --- | --- |
| Without reads: plaintext; TLS | 1.4; 3 for both |
| Plaintext | 5.4; 8 |
| TLS | 14.4, 14.8, 13.0; 24, 37, 25 |
| TLS, yielding after 512 KiB | 4.2, 2.6; 13, 3 |

The last row's build was about ten minutes of other commits newer. The p99 and the row `production` on an idle machine were not measured with these changes alone.
