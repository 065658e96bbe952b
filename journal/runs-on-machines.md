# Runs on separate machines during the work on 0.2.0

## Problem

Earlier runs on machines had no script. `bench/machines.py` now configures and starts a machine's nodes, and runs the
load, so that only the faults depend on the environment. The machines are virtual, with a 2 ms round trip through tunnels that use
their cores, and their processors differ by up to a factor of two. Each figure is one run. New builds had no profile-guided or
link-time optimization. No run had an error or a violation.

## 4 gateways and 12 targets, with 18 GiB of file drives at 85%

The open loop had 70% of the closed loop's rate, and bodies of at most 64 KiB.

| | 86150d2: reservations | 36be335: also credits and the new balancer |
| --- | --- | --- |
| Closed loop; offered rate | 761/s; 530/s | 1,070/s; 750/s |
| One gateway left for 31 s: goodput; longest wait | 340 to 490/s; 25 s | 700 to 770/s, of the 800 that it can carry; 3.2 s |
| After their return: offered rate; balanced | 16 s; 18 s | At once; within 9 s |
| All power lost: longest wait, from the last start | About 10 s | About 9 s |
| Its backlog has drained after | 23 s | 30 s |
| Two targets off for 20 s, then empty: lowest rate; longest wait | 145/s; 10.3 s | 507/s; 5.8 s |

The timeline had intervals of 4 s, which limits the precision of the power loss rows.

## 6 gateways and 40 targets, with 60 GiB of memory drives, at 3eec286

- The main job's closed loop at 85% reached about 4,200/s, as 0.1.0 had.
- Chunks of 2 KiB to 250,000 open trips, with owner routing: 50,000/s had a p99 of 37 to 45 ms on three generators. The other three
  each stalled once for a second, for an unknown reason. 70,000/s had 130 to 820 ms, with generators 84% busy.
- At 2,900/s the longest waits were 2.0 s for a killed gateway, 3.7 s for a paused one, 4.2 s for a restart of all, 0.8 s with a
  failure domain cut off for 30 s, and 1.6 s after the loss of two targets. Their repair took about 20 s after the grace period.

## A regression at saturation

Without any fault, health was `degraded` and a quarter of GC's bytes crossed the network. Four clusters of 4 gateways and 12 targets
(12 GiB of file drives, 2 MiB zones) ran side by side, and the variants rotated among them.

| Closed loop at 85% | Appends/s | Write amplification | Remote share of GC | Segments with a deferred replica |
| --- | --- | --- | --- | --- |
| 0.1.0 | 1,622, 1,330 | 3.8, 4.6 | 5%, 9% | Not read |
| e997b9c: two late copies exclude a target | 1,152, 912 | 4.8, 5.3 | 24%, 26% | 83 |
| Late copies never exclude it | 1,342, 1,438 | 4.0, 3.8 | 21%, 18% | 0 |
| That, and 1 s of silence instead of 150 ms | 1,481, 1,215 | 3.9, 4.2 | 20%, 20% | 0 |
| Four late copies | 1,324, 1,227 | 4.0, 4.3 | 18%, 20% | 15, 10 |
| **Eight late copies** | 1,254, 1,273 | 4.3, 4.3 | 20%, 19% | 0, 17 |
| Two, and standbys placed regardless of the data floor | 1,120, 1,111 | 4.8, 5.1 | 21%, 17% | 124, 58 |
| Two, and watermarks three zones higher | 1,063 | 6.0 | 23% | 185 |

Deleting the rule fails `ModeratelySlowDrives`, so it stays, with eight. That is a changed threshold and not a fix of the cause: a saturated
healthy target still looks slow at times.

The wrong guess was that placement breaks up triples whenever a target touches its floor. **The higher remote share is unexplained.**
It was already 28% at 86150d2, before placement and the output limit changed. An untested suspect: GC's spare zones now count from the
overflow floor, which is 10 here, instead of from 7, and that halves a group at the usual 13 free zones.
