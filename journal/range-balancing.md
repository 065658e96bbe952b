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
