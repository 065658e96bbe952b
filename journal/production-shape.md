# The production shape

## Problem

The shape passed at once as processes on one machine, under light load. Separate machines add saturated links and
unequal processors, and most of the failures below needed those. [figures-of-0.1.0.md](figures-of-0.1.0.md#48-gateways-and-320-targets-with-small-zones) has the setup.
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
recovered after 20 s, when the run ended. A limit on probes alone would not have sufficed.
[failure-detection.md](failure-detection.md) has the redesign, which then served 1,024 processes from one core.

## The second series

I first read two waits of the first series as slow failovers: 11.5 s around a gateway's restart, and 8.1 s for a pause of
8 s. The logs showed neither. The killed gateway's ranges were reassigned 2 ms after its refused connection, and the paused
one's 8.3 s before it was up again. The wait of 8.1 s began before the pause. Of the requests that waited over 10 s, nearly
all had last been refused for lack of free zones, the one of 11.5 s included.

| 48 gateways and 320 targets | First series | Second | Main change |
| --- | --- | --- | --- |
| Main job | 9,100/s | 27,000/s | Few triples per range: 8% of GC's bytes remote instead of 57% |
| Appends with a failure domain cut off | 200 to 2,000/s, and 507s | 14,000/s or more | GC defers the third copy |
| Appends of 2 KiB; their p99 | 213,000/s; 3 s | 264,000/s; 0.45 s | Load shedding, round pacing and balancing by round trip. The clients' timeout was also 5 s instead of 1 s |

The second series also kept every tunnel open with a datagram every 15 s, and it killed target processes instead of
destroying their machines.

Round pacing was compared by itself on 6 gateways, alternately, with chunks of 2 KiB:

| `max_round_interval` | Appends/s | Packets/s per target | Per gateway |
| --- | --- | --- | --- |
| 0 | 63,500, 66,900 | 1,220, 1,210 | 35,300, 36,700 |
| 3 ms | 68,000, 65,200 | 810, 730 | 33,900, 32,600 |
| 8 ms | 63,400 | 560 | 30,700 |

It saves a third of the targets' packets and gains no throughput there, because the clients' packets dominate.

## Open

- 400,000 appends/s. Balancing by backlog came after that run.
- Repair time does not fall with the cluster's size. It would need several paced repairs in flight per thread, and a rate
  that grows as the share of threads with segments on the lost target falls.
- Saturating reads delay heartbeats and log writes enough to cause failovers. A thread may read 256 MiB ahead, which is
  over a second of these links. A limit on the bytes in flight is untried.
- Each range that opens asks every target for its highest root sequence, so 383 new ranges sent 245,000 requests, many on
  new connections.
