# Hedges and relays when links are the limit

## Problem

In the simulator, ten healthy gateways with links of 36 MB/s served a closed loop of 1,280 PUTs of 60 kB at 212 per second, where the links allow 5,800. There were 8,800 hedges and 660 failovers in 50 s.
A virtual machine with stolen CPU has about such a link. Hedges were not counted on the real machines.

- **A round that waited in its gateway's own link was hedged.** The hedge sent three direct copies through the same link, and suspected healthy targets. A range's hedge delay starts at 25 ms after each move.
- **The first rounds to each new triple went directly,** because the relay's links were tested only then. A small segment is full after a few rounds.
- **A slow target relayed a third of its segments,** and so moved three times their bytes.

## Changes

1. A round, a reservation or an allocation is not hedged until some target has answered a call that started no earlier, for at most 500 ms. A relayed round probes its other replicas for that purpose, so a dead relay is found as fast as before.
2. The hedge delay is at least four times the latency that the thread's bytes in flight predict, by the mean ratio of its last 16 rounds. That term is at most 1 s. With twice the latency, and without counting hedged rounds, a link of 18 MB/s stayed in a series of hedges in two of three seeds of `SlowGatewayTest`.
3. A range that relays tests the links of its standby segments in advance.
4. The relay is the replica that answered the segment's reservation first, if the usual one was 2 ms later.

## Results

`SlowLinkTest` has one gateway whose link allows 600 PUTs/s, and goes from 2 clients to 130. Each figure is one seed. In the second column a small message waits at most 25 ms,
as if the rest of the queue were in the sockets of other connections. The real machines' heartbeat delays of 30 to 70 ms resemble that.

| PUTs/s | One queue for all messages | Small messages overtake |
| --- | --- | --- |
| Without 1, 2 and 3 | 395 | 52 |
| 3 alone | 559 | 127 |
| 1 and 2 | 416 | 364 |
| 1 and 3 | 574 | 480 |
| 2 and 3 | 525 | 523 |
| All | 538 | 587 |

Change 4 was measured with three gateways, 24 targets and 168 clients. With four targets at 30% of the others' bandwidth, it raised the rate from 1,327 to 1,435. With two at 20%, from 1,529 to 1,873.

**Change 1 alone was not enough.** It cut the hedges of the ten gateways from 8,800 in 50 s to 177 in 30 s, but the rate rose only to 450. And once small messages overtake, it proves nothing about the rounds.

**With one queue for all messages, ten such gateways are still excluded at times.** Each thread may admit 6 MiB, which two threads need 350 ms to send, so probes time out. A smaller window would cost throughput on links with jitter, and was not tried.
