# While a deposed owner reached only the targets, the other gateways ran out of zones

**Found by** an independent tester (a model), [on real processes](../independent-check-of-the-queue-and-balancer.md). 0.3.0 has it too. No data was lost.

**Symptom.** One of three gateways is cut off from etcd, the controllers and the other gateways, but reaches the targets and the clients. Its ranges fail over in about a second.
Some 10 to 20 s later, the free space falls to the reserve, and the *healthy* gateways answer writes with 503 for GC and with 507, "full at live_fraction=0.696".

The cluster had 12 targets of 160 zones of 1 MiB, was 70% full, and served 40 operations per second of `bench fleet`, and the audit. Each fault lasted 15 to 45 s.

| Build and fault | Longest wait of the generator in each fault, s |
| --- | --- |
| 6a7dd992d, this partition | 9.9, 9.5, 7.7, 7.3, 3.6, 2.3, 1.9, 1.8, 1.2. An audit client waited 10.7 |
| 0.3.0, this partition | 7.1 with 507, 4.2, 0.8, 0.8 |
| 6a7dd992d, the gateway is killed instead | Below 1, twice |

**Cause.** The deposed owner keeps its ranges running. It takes each segment that the new owner frees for a loss, and starts a repair, which takes a zone and then fails for lack of a source.
It resets no zone once a target has a later `root_sequence` than its root, and that included the zones of those failed copies. In the simulator it made about 1,000 of them in 36 s.
The first guess, that it took zones for its writes, was wrong: its log reserved two.

**Fix.** A failed copy is reset directly, like any other allocation that no table lists. With the cluster above in the simulator, the longest wait after the failover's first 9 s fell from 8.9, 0.3 and 3.8 s to 0.0, 0.0 and 1.8 s.
The deposed owner still attempts those repairs until it reaches etcd or a controller.

**Test.** `DeposedOwnerTest.FailedRepairsHoldNoZones` in the simulator. The run on real processes was not repeated.
