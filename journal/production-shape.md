# The production shape

## Problem

The shape passed at once as processes on one machine, under light load. Separate machines add saturated links and
unequal processors, and most of the failures below needed those. [docs/scale.md](../docs/scale.md) has the setup.
Each figure is one run, and other changes landed between runs, so the pairs are not controlled comparisons.

## Failures and fixes

| Observation | Cause | Change | Afterwards |
| --- | --- | --- | --- |
| A new cluster of 48 gateways served almost nothing for 38 s | Its only range received 200 MB at once. The owner failed its probes, so the range failed over instead of splitting | A window of 24 MiB per owner, shared by all threads | All gateways in use after 6 s, and no failover. The tunnels were warm this time |
| At 1.8 times the capacity in 2 KiB appends: 16 failovers, waits of 36 s | The clients' requests gathered on one range and overwhelmed each new owner | A request counts as at least 16 KiB of that window | No failover and waits of 13 s, but with fewer requests in flight and owner routing |
| Reads reached 3.8 GB/s, and gateways received twice what they sent | Each of 320 targets had about one request, so any latency over 60 ms looked like silence and was hedged | The silence timeout is at least three times the mean latency | 8.6 GB/s, and no amplification |
| A split under overload took 5 s and failed, twice | By reading the code: the checkpoint got one short step per long event loop iteration, and closed neighbours were reassigned meanwhile | `StepPacer`; the busiest range closes first | Not reproduced in isolation. The next such bucket spread in 3 s |
| Balancing was slow at the range limit | Cold ranges counted toward it for 30 s | They merge after 2 s if a thread is overloaded | Unit test, this change alone: 9 s per new date instead of 21 to over 30 s |
| A tenth of a gateway's profile was the free space sum, on one machine | It visited every target every 2 ms | That period, and the one for polling targets, grow with the target count | Not measured |
| Ranges with 500 MB of index moved every few seconds in the large failover | Moves had no cost | A change for load waits 1 s per 8 MB | Not measured |

## Wrong guesses

- I blamed slow gateways for the low read rate, and gave each generator one gateway. That gave 3.4 GB/s, without
  amplification; the likely limit was one tunnel's rate. The hedges showed only with random gateways.
- I expected owner routing to reach 400,000 appends/s, since it saves a third of the packets. It changed nothing: the
  median was 17 ms and the p99 3 s, and a few gateways held the queues. Six gateways had reached 12,000/s each.

## 1,000 machines

The roles were divided by estimated CPU time per append: 1.6 ms on a gateway, 1.9 ms on targets, 0.5 ms on a generator.
I estimated that 3,200 heartbeats/s would fit on the controller's core, tunnel included. The hypervisor took up to 40%
of that core. Heartbeats became late, each late node was probed up to ten times per second, each probe caused another
heartbeat, and the two controllers resigned in turn. Controllers with heartbeat intervals of about a second had not
recovered after 20 s, when the run ended. Probes are now limited to about 320/s, which only a unit test covers (1,040 probes in 2 s instead of 9,360). On such
machines the intervals would still have to be longer, or the gateways fewer.

## Open

- Balancing by a gateway's saturation rather than by its request rate.
- GC with 320 small targets. A range has about 450 segments on 100 triples, so 57% of the copies were remote. Production
  has 12 times the segments per range, which is untested.
- A failure domain that is cut off at 85% full. Writes starve meanwhile and during the repair that follows.
