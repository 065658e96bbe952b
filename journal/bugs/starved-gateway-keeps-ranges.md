# A gateway that is starved of CPU made writes wait over 10 s

**Found by** [runs on separate machines](../runs-on-machines.md#open), as a correlation with steal time.

**Reproduced** with the simulator's CPU model, on a cluster that is 12% full. One gateway gets one core and a cost per event. Each row is one
run, and a client gives up at its first failed attempt after 10 s.

| Gateways; writes per second | Cost | Longest wait | Failovers |
| --- | --- | --- | --- |
| 4; 200 | 1 ms, 3 ms, 10 ms | 0.1 s, 7.8 s, 7.3 s | 0, 9, 2 |
| 4; 1,000 | 0.3 ms, 1 ms, 3 ms | 0.2 s, 14.9 s, 6.4 s | 0, 3, 2 |
| 2; 200 | 2 ms, 3 ms | 14.6 s, 12.5 s | 0, 8 |
| 2; 250, and the starved one drained beforehand | 2 ms | 0.1 s | Not read |

So the ranges cause the wait, and the worst gateway is one that is just fast enough to stay up.

**Cause,** from the trace of the run with two gateways and 2 ms.

1. The controller saw a round trip of 42 ms against 5 ms, but `load_penalty` only reduces the gateway's share, by 0.25 per step and at most 0.75.
2. The balancer therefore repartitions two ranges, one of them on the healthy gateway. That one closes at once, and its keys wait.
3. The starved owner takes 4 to 9 s to close its range. Meanwhile the controller assigns the closed range again, so the change fails its
   compare-and-swap. All three changes in 40 s failed that way, and the starved gateway kept its range.

**Fix.** Gateways report the owners for which a request has waited 500 ms. A thread is starved once it has been reported, and its heartbeats have been slow
by the balancer's rule, for 2 s. Its ranges fail over, and it has no vote on its peers. It gets ranges again after 30 s if it is no longer slow, and after
16 minutes in any case. The 30 s double with each repetition, because an idle thread may only seem to have recovered.

- The delay of a heartbeat now includes its lateness, since a thread that runs in bursts may have short round trips. Its effect alone was not measured.
- A thread that serves over 1,000 requests per second and more than its share is busy, and is left to the balancer.
- Each starved thread needs a replacement with spare capacity, or ten without, so general overload excludes few threads. The starved ones never outnumber the others.
- CPU time was rejected as the signal without a trial: it shows neither a slow link nor, on some hypervisors, steal time.

**Attempts.** With planned moves in place of the failover, the case of two gateways and 3 ms still waited 14.2 s. The close timed out, and later the starved
gateway, whose probes timed out, voted the healthy one unreachable.

The first version also excluded a thread after a single pause, whose lateness dominated the mean for seconds. `ControlPlaneTest` counted a needless failover,
and an independent tester (a model) stopped the reads with it while a failure domain was down. Only the lateness of two consecutive heartbeats counts now, and
no thread is excluded while no other could recover its ranges. The figures below predate that.

**Result.** The three simulated waits over 10 s fell to 3.1 to 4.6 s, and the worst of ten cases was 7.5 s.
On real processes, one of three gateways was stopped for 100 ms after every 0.2 ms, for 25 s, under 800 appends/s. The longest waits of five runs were
6.9, 7.7, 7.7, 11.6 and 17.6 s before, and 2.2, 2.7, 2.7, 3.9 and 5.1 s after. The runs did not alternate, and the 32 cores had a load of 45 to 93.
One closed loop without a fault had no failover.

**Limits.** If most gateway threads are starved, so is the median, and none is excluded. A new controller has to detect the starvation again.

**Cost.** A thread that is wrongly taken for starved costs one failover, and its capacity as an owner for 30 s.

**Tests.** `StarvedGatewayTest`, whose first case was the expected failure, and `SaturationTest`. In 0.4.0, [measured capacities](../gateway-capacity.md) have replaced this fix.
