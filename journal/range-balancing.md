# Balancing with almost no spare ranges

## Problem

Each range pins about four partly filled segments, so the controller keeps 300 segments of capacity per range. The
benchmark cluster (48 drives of 256 zones) then allows 13 ranges for 12 gateway threads. The usual method, splitting the
busy range and moving a part of it, has one spare range to work with.

## Options

1. **Split one range, move whole ranges, merge cold neighbours.**
2. **Also repartition a window.** Close the fewest adjacent ranges whose mean load is near the cluster's mean, and redraw
   their boundaries from sampled keys in one transaction. The range count does not grow. A split is a window of one range
   and a merge has one child, so `derive_root` serves all three.

Option 1 is the same code with `kMaxWindowSize = 1` in `balance_planner.cc`.

Measured with `controller_test --gtest_filter='*Balancer*'`: fake gateways on a virtual clock, 12 threads, 2,000 keys,
20,000 Poisson requests/s, 256 sampled keys per range, one seed. The ratio is the busiest thread's load over the mean, and
balanced means a ratio of at most 1.25.

| Scenario | Range limit | Option 1 | Option 2 |
| --- | --- | --- | --- |
| New bucket: time until balanced | 13 or 48 | 2.5 s | 2.5 s |
| Date-first keys, 20th new date: time until balanced | 13 | not within 15 s | 3.8 s |
| The same | 48 | 4.4 s | 5.5 s |
| Open trips with ascending keys, 1,000 s: mean ratio | 13 | 1.89 | 1.14 |
| The same: ranges paused | 13 | 36 | 543 |
| The same: mean ratio and ranges paused | 48 | 1.10, 66 | 1.10, 66 |
| A gateway leaves and returns: balanced again within 15 s | 13 | no | yes |

Option 2 is kept. It pauses more ranges, but mostly where the limit binds. Those clusters are small, and so are the
indexes that they reload.

## Rules against churn

These were reasoned, not compared one by one. Together they give no change in 5 minutes of steady load, with and without
a key that carries half of it.

- A thread is overloaded at 1.18 times the mean, but a change aims at 1.04, and must lower the peak by 7%.
- The excess must exceed Poisson noise and last 2 s, unless the thread has twice the mean.
- After a burst of five rounds, load causes at most one round in 4 s.
- If the last third of a sample mostly exceeds the whole first third, the keys ascend. Every future request then falls
  beyond any split key, so that range's load counts as indivisible.

## Fluctuation

Those rules were not enough on real processes: 30 minutes of the main job at saturation on 3 gateways changed 214 ranges.
A trace showed shares that wandered between 0.6 and 1.5 within tens of seconds, and repartitions that often left the peak
no lower. Now each such round, from the fourth, doubles the time that the next overload must last, weighted by the square
of its excess.

| | Before | After |
| --- | --- | --- |
| `StopsFollowingFluctuations`, ranges changed in 10 minutes, with limits of 13 and 48 | 609, 113 | 4, 3; with the final constants 15, 4 |
| Real processes, ranges changed in 30 minutes | 214 | 45, of which 28 in the first 4 minutes |
| Their busiest / mean load, median and 90th percentile | 1.16, 1.28 (a run of 4 minutes) | 1.20, 1.34 |

The real runs were of different versions, on a busy machine. A delay from the third round, without a settling time
of 4 s after a severe overload, left one of 20 new dates unbalanced after 15 s.

## Ascending keys

With trips of 15 minutes on 96 threads, the last range gains a thread's share every 9 s. A moving average of 2 s, a wait
of 2 s and a round every 4 s cannot follow that. A range whose keys ascend now has an average of 0.5 s, no wait, a round
every second, and a reserve of 35% of the mean load on its highest key.

| Busiest gateway / mean | Before | After |
| --- | --- | --- |
| `SpreadsShortTripsWithAscendingKeys` for 300 s: median, 95th percentile, maximum | 1.17, 1.40, 1.58 | 1.08, 1.12, 1.16 |
| The same: ranges changed | 426 | 548 |
| 48 machines: median, maximum | 1.39, 2.24 | 1.13, 1.18 |

The earlier run on machines began at the range limit, with the ranges of older buckets, so that pair overstates the gain.
The first detector, which the first two rows used, counted new highest keys. With it the real processes kept changing
about 4 ranges per minute, probably because the last vehicle's trip names ascend. The owner now reports the share of its
requests above its first keys.

## Saturation

In 0.4.0, [measured capacities](gateway-capacity.md) have replaced this penalty.

Equal request rates let the slowest gateway set the pace. A saturated thread now gets a penalty, which the model adds to
its load, so the planners did not change. Thread CPU time was not used: on the virtual machines the threads were half
idle while the tunnels were the limit. Nor was request latency, which GC throttling raises wherever the range is.

| Signal, main job on 48 gateways | Appends/s in the first minute | Longest wait then | Longest wait while filling |
| --- | --- | --- | --- |
| Heartbeat round trip | 24,500 | 11.5 s | 25.5 s |
| Also the backlog in other gateways' forwarding windows | 26,100 | 6.4 s | 5.0 s |

I expected the round trip to suffice. It penalized two threads during the fill. But the long waits fell on a few key
intervals, of up to 4% of the key space each. Load counts only served requests, and the rest waited or were refused in
other gateways, so their owners looked almost average. Each row is one run, on the same machines. In a closed loop some
owner is always the bottleneck, so these runs kept changing about one range per second.

## The resulting rules

Load is requests per second, plus one for each 64 KiB written per second.

| Condition | Action |
| --- | --- |
| A thread has over 1.18 times the mean load for 2 s, or twice the mean, and at least 100 | A range moves or splits, or the boundaries of adjacent ranges shift |
| Such changes repeat, below twice the mean | From the fourth, each doubles the time that the next overload must last, up to 8 minutes; less for a larger excess. The time halves every 5 minutes |
| A tenth of a range's requests exceed its earlier keys, and its thread is overloaded | It changes at once, and the owner of its highest keys keeps 35% of the mean load free |
| For 2 s, a busy thread's heartbeats take over three times the median plus 5 ms, or requests for it wait 100 ms in over a tenth of the threads (unless that is so for a quarter of all owners) | It is saturated. Its share falls by a quarter of the mean, at most three times. A step expires over 10 minutes |
| A range's index exceeds 1 GiB | It splits |
| Two neighbours are cold for 30 s (2 s if a split needs room under the range limit) and have under 256 MiB of index together | They merge |
| A thread has no range, or a gateway has over 1.25 times the mean index memory | A range moves |

A change loads the range's index again. So the next change for load waits one second for each 8 MB of index, unless
the range alone has twice a thread's mean load.

Beyond one range per gateway thread, each range needs 300 segments of capacity and 12 active zones. The load of one key,
or of new keys in strictly ascending order, cannot be divided. Load causes one round of changes in 4 s (1 s for
ascending keys) after an initial burst; fewer with under 32 free segments per changed range, and none with under 5 per
range (32 while a target is down or 3% of the segments await repair, and for 10 s more), or while over one node in 40 is
late. Below twice the mean load, a round adds no change once it has 32 ranges. An owner refuses a split without about 6 spare segments per added range. Cold ranges merge down to
one per thread, or to one per 32 segments of capacity if that is fewer. With under 16 segments per range, busy ranges
merge too.

## Changes that pay, and scarce zones

On separate machines at 83% fill, a cluster stayed unbalanced for minutes after three gateways returned: the balancer waited for free zones,
and the imbalance kept them scarce. Checkpoints now have reserved zones, so moves no longer depend on free ones. If an owner refuses a split,
the next rounds keep the range count. A round also moves several ranges from one thread.

Those rules had also limited churn, so a rule about benefit replaces them. A thread below 60% CPU and without a queue gains nothing from a change.
Such threads get five rounds after the set of gateways changes, and then one per minute. CPU time alone had been rejected above as a sign of
saturation; here it only permits waiting, and a queue at the owner overrides it.

| `bench/compare`, 4 threads on 6 cores of a busy host, each run | 0.1.0 | After |
| --- | --- | --- |
| `ascending-keys`: ranges changed in 18 s | 6 | 0; 12 |
| The same: append p99, at 520, then 390 and 360 appends/s | 18.9 ms | 11.9 ms; 6.2 ms |
| `gateway-outage`: time until balanced | Not run | 0.9 s; 0.8 s |

A saturated thread now gets its penalty only once it has no more than its share. Before, the last gateway of an outage kept a penalty for ten minutes.
