# Load generator and history checker

## Problem

The generator must verify every byte, cost less than the servers, and not distort the latencies and failover times that
it reports.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Content | A random stream per chunk; slices of one pool plus a stamp | Slices. Nothing is generated or copied, and verification is `memcmp`. The stamp is last, so a precomputed CRC only has to be extended by 16 bytes |
| An arrival at a trip with an append in flight | Queue it on that trip; give it to an idle trip | An idle trip. At 35,000 appends/s on 1,024 trips, a fast trip gets one every 1.7 ms. A queue there would measure the scaled-down trip count, not the store |
| Reads and deletes | Their own schedules; started by acknowledged appends | By appends, so ratios and fill hold at any rate. The cost: while a cluster refuses all writes, the workload deletes nothing either |
| History check | Bounds on each read's size; full linearizability per key | Both. Bounds run during every benchmark. They miss a read that goes back in time, and cannot judge a key after an abandoned attempt, so `bench check` searches all orders |

A trip with n retried appends has 2^n orders, because either attempt may have been the effective one. The checker drops
an order that has used more abandoned attempts than another with the same value. A history of 14,664 requests takes
0.14 s.

Only the chosen options were built.

## Cost

`fleet` at 9,700 appends/s with reads, memory drives, on a busy 32-core machine: the generator used 108 µs per append and
the servers 702 µs. 57% of the generator's samples were in the kernel, and 3% in `memcmp`.

## A mistake in the retry policy

A timeout marks a gateway unhealthy until it answers a health check. If no gateway was healthy, any qualified. But a
silent owner makes requests time out on every gateway at once, so a retry could go to the silent one. In one trial of
an isolated gateway a single append waited 1.9 s, and all others at most 1.2 s. Gateways that have only just failed now
come first.
