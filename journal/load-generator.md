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

## The duration of a phase

A rate was the count divided by the time until the last response. One DELETE that waited 0.3 s therefore
[took 6% off a phase of 4 s](bugs/generator-rate-includes-last-request.md).

| Option | Verdict |
| --- | --- |
| Divide by `--duration` | Right for an open loop. A closed loop gains up to one operation per connection: two reads of 3 s in a phase of 4 s would be 0.5 per second, not 0.33 |
| End with the last primary operation | One slow append has the effect of the DELETE |
| End when the generator stops issuing; in a closed loop, at the mean of the connections' end times | Chosen. It is exact for one stream, and a slow request among n adds 1/n of its delay |

Only the last was built. Threads merge by their maximum, so n is one thread's connections. The fill, the warm-up and the audit have a fixed amount of
work, and keep their whole duration. At an offered 10,000/s, 0.3.0 now reports 10,088, 9,948 and 9,986 appends/s, where it reported about 9,350.

## Keeping the backlog

Within a phase, an arrival that waited for a connection always kept its scheduled time. But at the end of the phase, or at Ctrl-C, the waiting arrivals were dropped,
and the next phase began a new schedule. So latency seemed to recover within 2 s after an overload that vehicles would have needed much longer to upload.

`--keep-backlog` sends them all. Consecutive open loops share one schedule, so the arrivals during a drain are not lost either. It is not the default, because
an overloaded phase would have no time limit, and each failed step of a search would spoil the next. The backlog is only a position in the
Poisson process, so it needs no memory. The cost of keeping phases separate: one slow request at a phase's end delays the whole next phase.

The bound on a write's wait needs the backlog ahead of that write. Sampling a queue length in each thread would not merge across generators, and
misses the arrivals that have not been drawn yet. Instead each answer also counts in the interval in which it was scheduled, and the backlog is the
running difference of the two counts.
