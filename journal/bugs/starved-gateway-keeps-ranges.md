# A gateway that is starved of CPU makes writes wait over 10 s (open)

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

**Not fixed.** No change was tried. A fix must take the ranges away without the owner's help, and assign it none until it has recovered. It must
also tell a starved gateway from a busy one, or overload causes [false failovers](../wait-tails-and-false-failovers.md). `zonestore drain` avoids it.

**Test.** `StarvedGatewayKnownIssueTest.WritesWaitOverTenSeconds`, an expected failure.
