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
