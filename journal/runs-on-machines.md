# Runs on separate machines during the work on 0.2.0

## Problem

Earlier runs on machines had no script. `bench/machines.py` now configures and starts a machine's nodes, and runs the
load, so that only the faults depend on the environment. The machines are virtual, with a 2 ms round trip through tunnels that use
their cores, and their processors differ by up to a factor of two. Each figure is one run. Unless stated, new builds had no profile-guided or
link-time optimization. No run had a violation.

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

## 48 gateways and 320 targets, at e6b8386

[docs/scale.md](../docs/scale.md#on-separate-machines) has the figures. That build had profile-guided optimization. Each gateway had a
two-core generator, three four-core machines ran etcd and the controllers, and one more ran `watch`. `configure` had IP addresses,
`--keepalive`, and the settings `gateway.threads=2` and `target.zone_size="2MiB"`. `erase` and `start` separated the loads.

```sh
roofline --start-at T
open-trips trips --threads 1 --connections 512 --max-connections 2048 --duration 12 --rate 300000 400000 0
main-job peak --threads 2 --connections 128 --warmup 1 --duration 0.5 --no-audit
main-job faults --threads 2 --connections 64 --max-connections 512 --warmup 0 --duration 900 --rate 28000
faults --start-at T kill-gateway pause-gateway restart-all-gateways
```

The peak is the closed loop's rate during the first turnover at 85%; at this size, in the 40 s in which all generators were in that
phase. No open loop searched for a higher one. Bare TCP omits the small objects, deletes and duplicates.

| Bare TCP, chunks/s | Appends alone | Reads alone | Main job, from those | From both at once, which the manual uses |
| --- | --- | --- | --- | --- |
| 6 and 40 | 11,979 | 28,906 | 8,113 | 8,225 |
| 48 and 320 | 75,213 | 212,873 | 53,482 | 57,518 |

A saturated gateway passed 31,000 to 33,000 packets/s, with 6 gateways (in the rehearsals) as with 48, and its process used only
0.5 to 0.6 cores. An append took 22 to 27 of those packets at the small size and 39 at the large one.

### Owner routing was limited by credits

Six gateways had reached 109,000 appends/s of 2 KiB, and a p99 of 34 ms at 65,000/s. 48 reached 182,000/s, where 0.1.0 had reached
264,000/s. In the open loops every other attempt got a 503, and the longest wait of the run was 17 s. Larger chunks were not tried.

The wrong guess was one gateway with 1.85 cores of steal time. With it drained and half the connections, the rate was 160,000/s.

An owner divided its window equally among its recent senders. With owner routing, its gateway's two threads send 90% of the requests,
but all 96 threads forward a trip's first append. So each got 1/96 of 6 MiB: four requests in flight. Random routing and small clusters
hide that. A sender's share is now its share of the recent requests, if that is larger. `CreditTest` serves 95 of 2,000 requests/s
without the change and 2,000 with it. **It has not run on machines.** Its cost is that the credits can add up to twice the window.

### Open

- **A gateway that is starved of CPU keeps its ranges.** Three periods had waits over 10 s without a lack of space: 22 s during the fill,
  18 s at 85%, and 19 s after the restart of all gateways. In each, one or two gateways had 1.9 to 2.3 cores of steal time, against a median
  of 0.15 to 0.4, and passed half their usual bytes. They were different machines each time. The first had a heartbeat round trip of
  170 ms against 3 ms, and caused the one failover. The load penalty ends at 0.75, and range changes then took up to 5 s. This is a
  correlation; the waiting requests were not traced.
- **GC's start stalls ranges.** When the fill first reached 85%, there were 84,000 retries and `range_stalled` within 15 s.
- **`degraded` without a fault:** 17 of 56 samples at the peak, nearly all with under-replicated segments. At 6 and 40 it was 4 of 113.
- **Waits grow under a backlog.** After the failure domain's return they rose from 20 to 33 s, with 24,000 requests in flight. The power
  loss came 20 s after that return, so its waits include the same backlog. The last of them ended after the load did.
- **Repair's bulk is no faster at this size.** Half and 90% took 27 and 34 s from the first loss, against 23 and 25 s with 40 targets at 5,300
  appends/s. Both include 20 s of grace, and the second large target failed about 5 s after the first. Only the tail is faster: 98% after
  36 s against 51 s, because the small cluster is then 89% full.

## Rehearsals, on development builds

| Observation | Outcome |
| --- | --- |
| After a power loss, the new controller forgot that two targets were lost, and all ranges waited 22 s. It then reassigned 14 as stalled | Lost targets are remembered across terms |
| After a gateway's restart, every write confirmed the bucket's definition by itself | Concurrent requests share one check |
| 6 and 40 at 6,100/s: longest waits of 1.2 s for a killed gateway, 4.5 s for a paused one, 4.4 s for a restart of all, 9.3 s for a failure domain, 10.07 s for two targets, and 10 s after the last boot | No violation |
| 56 one-core gateways and 128 targets with 384 zones of 4 MiB, at 85% and 9,000/s: 6,000/s, a write amplification of 9.2, and waits of 68 s | Not repeated on a later build. With 768 zones of 2 MiB: 9,000/s, 4.5 and 6.6 s |
| One of six generators died without a message, after 5 s of 4,000 refused connections/s to host names | Each name lookup then started a thread. A [failed allocation](bugs/failed-allocation-has-no-message.md) has this symptom, but the cause is not established |

## 1,000 machines: not run

The plan is 256 gateways of one thread, 630 targets with 768 zones of 2 MiB, 108 generators, two controllers, one machine for `watch`, and three
for etcd. Those three need four cores: 56 gateways kept half of one busy, since small zones make each range write its root 1.5 times per second.

```sh
main-job large --threads 1 --connections 40 --max-connections 256 --warmup 0 --duration 900 --rate 30000
faults --start-at T kill-8-gateways pause-8-gateways kill-2-targets pause-2-targets
finish
```

## One script, for 0.4.0

`bench/machine_run.py` runs every step, with a barrier between them. Rehearsals with 3 gateways, 16 targets and 2 generators as processes completed bare TCP, both routings, open trips and the six faults,
without a violation. At 85% the destroyed targets filled that small cluster, so a rehearsal uses 60%. The part `coded` has not run, because the build refused the policy.
A failure domain is paused and not partitioned, and killing all servers drops no unsynced write. Generators start their measurements independently, so check `start_skew_s` before using a summed rate.
