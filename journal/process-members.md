# One registration, heartbeat and map per gateway

## Problem

Each gateway thread registered, sent heartbeats, received the map and polled etcd by itself. `bench/controller_rig.py --gateways 240 --targets 1600`
has 3,840 threads and 11,520 ranges. With the previous code its members needed two minutes to register, and no status request succeeded during the following minute.
That run had about four cores of a loaded machine.

The wrong guess was that heartbeats and maps would be the first limit. It was etcd: each thread read the member list every 5 s, and the controllers' addresses every 3 s while its calls
failed. Those reads delayed the registrations, whose failure caused more of them.

## Who sends the heartbeat

| Option | Outcome |
| --- | --- |
| An agent on the process's main thread | Rejected. It needs another port, and its round trip says nothing about the threads that serve requests |
| Always thread 0 | Rejected. If it is stuck, all threads lose their ranges |
| Each thread stores its report, and the last one sends | Rejected. The slowest thread would always be the sender |
| **The first thread that is due collects the others' by in-process calls** | Chosen. With one thread, and before the finalization, it is the old code path |

The controller still has a `Member` per thread, because a thread owns ranges, has a load and can be stuck. So the starvation detector and the map tree remain,
and only the staggered schedule is gone. A thread that does not answer within 50 ms is left out, and sends its own heartbeat once it runs.

Two mistakes, both shown by `SlowThreadDoesNotMakeTheOthersOfItsGatewayLookStarved`:

- The sender's round trip counts for every thread, so one slow sender made its whole gateway look starved. A sender now yields after a round trip of over 5 ms.
- It still remained the sender, because the others counted their interval from its late call. All now count from the start of the round.

Gateways may use 40% of the 600 heartbeats/s, because no request waits for the detection of a target's failure. The calculated intervals:

| Gateways x threads; targets | Gateway, before | Now | Target, before | Now |
| --- | --- | --- | --- | --- |
| 48 x 16; 320 | 1.5 s | 0.2 s | 3.1 s | 0.9 s |
| 240 x 16; 1,600 | 7.7 s | 1.0 s | 15 s | 4.4 s |

`MessageCountTest` counts 10.8 messages/s per gateway with 8 gateways of 2 threads and 16 targets, and 10.5 with 32 of 16 and 160. A target has 5.3 and 5.1.

## The map

The threads share an immutable snapshot, whose four parts are copied when they change. The routes are a sorted vector of shared pointers, so a failover copies no key.
Pointers into the map were always documented as invalid after a suspension, but those to targets used to survive one.

## The other costs

| Cost | Change |
| --- | --- |
| Registration: a read, a probe and a write per thread | Thread 0 registers all addresses |
| etcd's member list, the controllers' addresses and the catalog's revision, polled by each thread | Once per process. A slow read of the addresses delays the next one |
| Without a controller, each thread probed 16 peers per second, and etcd | One thread probes. Found when the rig stopped its controller for 5 s and etcd no longer answered |
| Assigning all ranges: 90 passes, each followed by a pause of 115 ms | 16 passes, with at most 128 ranges in etcd's calls as before. Each gateway caches its best thread |
| A logged read of etcd for each assigned range | One for each batch of 16 |
| The summary and the balancer visited every range 14 times per second, which kept the controller over half busy | Their intervals grow from about 2,500 ranges on |
| Each gateway probed etcd with 10,000 bytes every second | That interval grows with the heartbeats' |
| A lost failure domain counted as congestion, which limits the probes to ten per second | The most affected domain does not count |
| Whole maps after a new term or a removal | One per process, with a timeout that grows with its size. No removal entries: removals are rare |
| `kGetRootSequence` after a restart of everything: 18 million | Unchanged. Calculated: 11,520 indexed lookups per target and 4,800 calls per thread. The connections were the larger cost, and are [shared](connection-sharing.md) |
| `refresh_space` | Unchanged. It is limited to 125/s per thread, or 300/s per target. Above 375 targets, most counts come from the map |
| Rescans per topology change: 63 million entries | Unchanged. That is 16,000 per thread, in steps |
| One rotation of `ZoneReconciler`: 27 minutes | Unchanged |

The rig's stubs recover no range, so it measures neither these last four nor the root writes of real recoveries.

## The balancer

With 640 threads and a capacity for eight ranges, it made 62 changes in three minutes. Each owner had 80 times the mean load of all threads, so every round counted as a
severe overload, which skips the waits and resets the backoff. The mean is now that of as many threads as can have a range. `SettlesIfTheCapacityAllowsFewRanges` changes 360 ranges in three minutes without that, and at most eight with it.

## The rig

`bench/controller_rig.py --gateways 240 --targets 1600 --timeout 40 --settle 6`, on 16 cores of a machine with a load of 110 to 150, with etcd's data in memory.
The times include the status command, which is polled. Each column is one run.

| Recovery; the goal is 10 s | One read per range | Batched reads, slower scans | Also first heartbeats within 2 s |
| --- | --- | --- | --- |
| A paused gateway | 2.3 s | 3.3 s | 3.0 s |
| A lost rack of 100 targets | 6.9 s | 6.9 s | 8.3 s |
| A new controller, until the health is `ok` | **13.4 s** | **17.2 s** | **18.1 s** |
| All gateways restart | **Over 40 s** | Not completed; **over 33 s** | **Over 40 s** |
| A new controller assigns every range | 37.8 s | 25.4 s | 35.6 s |
| The controller's cores in the steady state | 0.57 | 0.40 | 0.41 |

[A later profile](control-plane-recovery.md) found the cause, and that of the weakness below. **Two goals are missed on this machine, and the last two changes show no gain beyond the noise.** During the restart, the single etcd member got 0.8 cores and served 860 requests/s, of which 770 were periodic
polls, and the controller got 0.7 cores. Once every gateway was back, 720 assignments took 7 to 9 s. A run on an idle machine must show how much of that is the product's.
The next candidates are the targets' polls of etcd's member list (320/s), and the ten seconds of doubled intervals with which each term starts, because an unheard node counts as overdue.

An intermediate version drew one more random number at a new term. `ControlPlaneTest` then had six failovers of its idle range during the start of its 1,000 nodes: six gateways
timed out before enough nodes were overdue to show the controller's congestion. Counting the most affected domain again did not change that. The final code has no such draw, and **that weakness remains.**
