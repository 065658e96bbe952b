# Where the time goes in the main job

`bench/machine_report.py` prints these figures. The job fills the cluster to 85% with appends of 64 KiB, writes as much again beside reads and deletes (the warm-up), continues for a fixed time, and reads everything back.
Each generator has an equal share and a closed loop, so a *machine* has finished a phase when its generator has.

**The limit** is the time that bare TCP needs for the same bytes over the same hops, measured on the same machines (`bench/roofline.cc`). It has no checksums, index or GC.
**CPU time** is from `/proc`. *Computing* is the node's user time. *Sending* is its system time plus that of the network tunnel, which runs on the same cores. It cannot use all of them: under reads at bare TCP's rate, a four-core gateway was sending for 54% of its time.
**A write's wait** is from the gateways' counters.

## 128 gateways and 241 targets, before the fixes

This is the largest cluster that [could be had](thousand-machines.md): 500 machines instead of 1,000. The build was 480ccf3d. It is one run.

| Phase | Fill | Warm-up | Steady state | Read-back |
| --- | --- | --- | --- | --- |
| Work | 4.4 million appends | 4.4 million appends, 335 GB read | 44 s | 304 GB |
| The limit | 16 s | 25 s | 175,000 appends/s | 8.3 s |
| Half of the machines had finished | 27 s | 50 s | | 16.6 s |
| 90% | 29 s (1.8 times the limit) | 59 s (2.3 times) | 36,800/s (4.8 times) | 17.1 s (2.1 times) |
| The last | 76 s | 264 s | | 20.5 s |
| An append: median; slowest 1% | 44 ms; 0.94 s | 74 ms; 1.3 s | 233 ms; 3.0 s | |
| Gateways: computing; sending; disk; stolen; idle, in % | 5; 39; 0; 1; 55 | 7; 38; 0; 1; 55 | 7; 30; 0; 1; 63 | 4; 39; 0; 1; 56 |
| Targets, the same | 2; 52; 0; 4; 42 | 4; 54; 0; 6; 35 | 4; 51; 0; 4; 41 | 1; 35; 0; 1; 62 |
| etcd and controllers, the same | 16; 29; 6; 0; 49 | 33; 38; 5; 1; 23 | 36; 30; 3; 0; 31 | 7; 15; 1; 0; 77 |
| A write's mean wait in ms: for its body and a grant; for the queue and zones; for its key; for the replicas; until a refusal | 31; 6; 1; 51; 1 | 44; 35; 1; 87; 2 | 130; 127; 2; 123; 28 | |
| Write amplification | 1.0 | 4.4 | 7.2 | |

**Why the last ones were last:** two generators ran on machines that lost 57 and 60% of their CPU time to the hypervisor. The third-last ended the warm-up after 66 s.

**What follows:** no machine is short of computing time. The fill and the read-back are within about twice the limit. In the steady state, machines wait for each other: for zones, and for [a few slow targets that attract all writes](thousand-machines.md#the-main-job-decays-without-a-fault). So the coordination must change, and not the code's speed.

## 48 gateways and 320 targets, after the fixes

The question, written before the run: **do the fixes end the decay, and the [overload after a restart](production-node-count.md#open-an-overload-that-sustains-itself), at production's node count?**
Both appeared only on machines that lose CPU time, and the fixes were measured only in the simulator. The cluster is that of the earlier runs, which is also the smallest that showed the overload.

The build was b5df80bf, with a new profile. It is one run. [The supply of zones](zone-supply.md), [the choice of targets](load-aware-choices.md) and [the controller](overload-after-a-restart.md) changed together, so this run cannot tell their gains apart.

| Phase | Fill | Warm-up | Steady state | Read-back |
| --- | --- | --- | --- | --- |
| Work | 2.1 million appends | 2.1 million appends, 161 GB read | 78 s | 146 GB |
| The limit | 13 s | 25 s | 86,000 appends/s | 10.7 s |
| Half of the machines had finished | 26 s | 43 s | | 16.4 s |
| 90% | 29 s (2.3 times the limit) | 47 s (1.9 times) | 51,700/s (1.7 times) | 16.6 s (1.5 times) |
| The last | 42 s | 70 s | | 16.6 s |
| An append: median; slowest 1% | 41 ms; 0.61 s | 67 ms; 0.70 s | 77 ms; 0.63 s | |
| Gateways: computing; sending; disk; stolen; idle, in % | 6; 39; 0; 11; 44 | 8; 40; 0; 8; 44 | 9; 40; 0; 8; 43 | 5; 38; 0; 9; 48 |
| Targets, the same | 2; 41; 0; 7; 50 | 4; 46; 0; 10; 39 | 4; 49; 0; 11; 35 | 1; 28; 0; 7; 64 |
| etcd and controllers, the same | 9; 18; 6; 28; 39 | 12; 23; 6; 18; 40 | 12; 23; 6; 16; 42 | 5; 14; 1; 17; 63 |
| A write's mean wait in ms: for its body and a grant; for the queue and zones; for its key; for the replicas; until a refusal | 19; 3; 1; 41; 0 | 27; 15; 1; 61; 1 | 28; 15; 1; 67; 0 | |
| Write amplification | 1.0 | 4.5 | 5.0 | |

The limit of the mixed phases combines bare TCP's separate rates of appends and reads. Both at once gave 102,000 appends/s here, and 242,000 on the larger cluster, which would make this steady state 2.0 times the limit.

**Why the last ones were last:** slower machines. The last tenth of the generators lost 36% of their CPU time in the fill and 27% in the warm-up, against a mean of 9%.

**The answers:**

- **The rate did not decay:** every 15 s at 85% had 48,000 to 54,000 appends/s, against 28,600 in [the earlier run](production-node-count.md#the-second-run). That was on other machines, whose bare TCP gave 77,200. Hedged allocations fell from 45 per gateway and second to under 0.2.
  Targets lost 11% of their CPU time here, and a few again fell behind, but with at most 273 free zones of 768. Whether the larger cluster is cured is not shown.
- **The overload did not return,** at 35,700 appends/s instead of 18,900. The backlog of the restart of all gateways had drained after 15 s. No range was reassigned for stalled replication or for etcd. [docs/scale.md](../docs/scale.md#on-separate-machines) has the waits.
- The 172 aborted downloads in the collected parts of the logs were all of objects that had been deleted or replaced.

## What stands in the way

- **Sending, and its tail.** Our own code takes 9% of a gateway and 4% of a target. The tunnels take ten times as much on a target, and a write spends 60% of its time waiting for the slowest of three replicas. Placement [still ignores a target's load](load-aware-choices.md).
- **GC.** A write amplification of 5 keeps the targets at 14 to 43 free zones, and a reservation is retried 2.7 times for each that succeeds. [Only 34 of a target's 768 zones hold garbage](zone-supply.md); 61 are the unused ends of zones and envelopes.
- The health was `degraded` throughout, because slow targets were excluded for a moment about every ten seconds, and gateways were saturated.
