# An owner whose link dropped large packets kept its ranges

**Found** by an independent tester (a model) of the core.

**Symptom.** One gateway's link dropped packets above 1,400 bytes (an MTU black hole). For the 40 s of the fault, every append that another gateway forwarded to it got 503. The health was `ok`, and the gateway was ready.

**Cause.** Heartbeats and probes fit in a small packet, so no gateway voted against it. The appends never arrived, so its range reported no stall.

**Fix.** `LargePacketMonitor` has a late owner echo 10,000 bytes. If four echoes fail while the five probes around them succeed, and most sampled targets answer an echo, the sender reports the owner as unresponsive.
The existing vote then moves the ranges, the status has `gateway_unreachable`, and the gateway is not ready. No echo waits for a range, a drive or free space, and an overloaded thread delays the probes too.

| Option that was not built | Why not |
| --- | --- |
| Pad every probe | A dropped packet blocks the control lane. Of two gateways, the faulty one could vote the healthy one out and take its ranges |
| Fail over an owner that most gateways report as late | Overload, slow targets and a full cluster make owners late too |

**Measured**, one run each, with one network namespace per node:

| Fault | Longest wait |
| --- | --- |
| The tester's case; only inbound; with 8 threads; inbound with 5 gateways | 6.0 to 6.2 s, with one failover |
| An MTU of 1,400 on the owner's bridge port, with 2 gateways | 3.6 s |
| The owner receives 100 kB/s; loses 40% of the packets that it sends | 4.7 s, with a failover; 4.3 s, without one |
| The black hole is on a target's or the active controller's link | No request was repeated, and the health stayed `ok`. But [that controller completed no failover](controller-behind-mtu-black-hole.md) |

**Cost.** A gateway thread exchanges 10,000 bytes per second with each of at most 32 owners that are over 0.5 s late, on the bulk lane.

**Tests.** `test_owner_whose_link_drops_large_packets` and `LargePacketMonitorTest`.

## What remained in 0.3.0

A run of 200 s with pauses and slow, lossy and black-holed links had 83,109 requests and no wrong answer. It showed the first case, and [a false vote when the fault ends](repaired-gateway-votes-out-owner.md).

- With the fault on two of three gateways, the healthy one has no majority, and requests waited until it ended (16.5 s). `test_failover_while_links_of_most_gateways_drop_large_packets` is expected to fail.
  A gateway whose echoes to the targets fail would have to lose its vote. That was not built, because a backlog of reads also delays those echoes.
- A faulty gateway that owns no range stays ready, and clients must retry its large requests on another gateway.
- A slow or lossy link that delivers one echo in four is not reported. Before the fix, the tester saw waits of 11 to 16 s at 0.1 to 1 MB/s and at 40% loss, under a heavier load than the table's.
  In the run above, no such fault lasted 10 s.

## Fixed in 0.4.0

The [failure detector of 0.4.0](../link-failure-detector.md) replaces `LargePacketMonitor` and the vote. Each faulty gateway fails its own probes to the witnesses, so the healthy one needs no majority,
and a faulty one without a range is excluded too. `test_failover_while_links_of_most_gateways_drop_large_packets` passes.
