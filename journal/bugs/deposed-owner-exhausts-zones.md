# While a deposed owner reaches only the targets, the other gateways run out of zones (open)

**Found by** an independent tester (a model), [on real processes](../independent-check-of-the-queue-and-balancer.md). 0.3.0 has it too. No data was lost.

**Symptom.** One of three gateways is cut off from etcd, the controllers and the other gateways, but reaches the targets and the clients. Its ranges fail over in about a second.
Some 10 to 20 s later, the free space falls to the reserve, and the *healthy* gateways answer writes with 503 for GC and with 507, "full at live_fraction=0.696".

The cluster had 12 targets of 160 zones of 1 MiB, was 70% full, and served 40 operations per second of `bench fleet`, and the audit. Each fault lasted 15 to 45 s.

| Build and fault | Longest wait of the generator in each fault, s |
| --- | --- |
| 6a7dd992d, this partition | 9.9, 9.5, 7.7, 7.3, 3.6, 2.3, 1.9, 1.8, 1.2. An audit client waited 10.7 |
| 0.3.0, this partition | 7.1 with 507, 4.2, 0.8, 0.8 |
| 6a7dd992d, the gateway is killed instead | Below 1, twice |

**Evidence.**

- The deposed owner keeps its ranges running. It logs `resets no zone`, because each target has a later `root_sequence` than its root.
- In the one partition that was sampled, its GC copied nothing. The other two copied about 1,600 MiB in 31 s, against about 230 MiB in a partition of 0.3.0.
- The free space rose from 123 to 393 MiB when one partition healed. In another it rose from 107 to 388 MiB after the deposed owner had stopped a range with `no zone is left for payloads whose segment failed`.

**Probable cause, not confirmed.** The deposed owner takes zones for the writes that it cannot complete, and may not reset them. The zones were not counted by owner.
Whether that matters on targets of 94,000 zones is unknown.

**Possible fix, not tried.** An owner that finds a target ahead of its root could stop taking zones, as it already stops resetting them. It cannot simply stop the range, because a restored etcd looks the same.

**Test.** None. To reproduce it, use `drop_packets([gateway], others)` of `tests/support/partitions.py` under that load, where `others` omits the targets.
With one thread per gateway and 8 targets of 96 zones, one attempt with each release did not show it.
