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

TLS raised the p99 at 10,000 appends/s from 3 to 15 ms, although it adds only 28% to the CPU.

The cause is the handshakes. In `fleet`, 2% of the appends follow a reconnect, in groups of 8 vehicles with 8 chunks each: 25 handshakes per second.
With P-384, each side computes for milliseconds, and did so inside its event loop:

- A gateway thread ran one handshake per iteration. Every request to one of its ranges, from any gateway, waited meanwhile.
- The generator has the same TLS code, without a throttle. The 8 vehicles of a group belong to one thread, which stopped for all 8 handshakes, and that time
  counts as the latency of every append that was due.

Both now run the public-key steps on worker threads ([computation.h](../src/runtime/computation.h)), as do the connections between nodes. The workers have
`SCHED_BATCH` and a nice value of 5 above the process's, so they keep the earlier quarter of a contended processor. A server's loop has two steps in progress,
so a storm of clients does not queue ahead of other computations. The key exchange groups remain the operator's policy.
