# One failure detector for links

## Problem

Version 0.3.0 handled dead nodes well and half-dead ones badly. Eight components with 1,608 lines each guessed which end of a link was at
fault, with three kinds of probe and four kinds of majority, and seven known issues remained. They had three causes: small probes pass an MTU
black hole, large echoes waited behind reads on the bulk lane, and a faulty gateway's vote counted like any other.

## Design

| Part | Job |
| --- | --- |
| `cluster/link_monitor` | Measures. One probe of 10,000 bytes each way, on its own lane, every 200 ms with a timeout of 300 ms. A probe also fails if it is 180 ms slower than the link's fastest. Three failures fail the link, and eight consecutive answers reset the count |
| `controller/reported_links` | Collects the failed links that heartbeats report. They only start a cross-check |
| `controller/cross_check` | Polls five gateways and the suspects, which probe each other and three targets. The same witnesses probe silent members |
| `controller/exclusions` | A pure function from the graph of processes to the excluded ones |
| `controller/failure_detector` | Applies both kinds of result: down, and excluded |
| `controller/takeover` | A standby with fewer failed links replaces the active controller |
| `cluster/readiness`, `cluster/call_relay` | A gateway's own decision without a controller; calls between targets through a gateway |

The first design came from reading the code. These parts of it were changed, most because an existing test's limit ruled them out:

| First design | Built | Reason |
| --- | --- | --- |
| Every process probes a random peer each second | Only links with a late request; the active controller samples three members and etcd | `ScaleTest` allows 650 calls/s at production's counts, of which heartbeats take 600. A fault that delays no request costs nothing, and the witnesses find a second faulty gateway during the check of the first |
| Nodes push each change to all controllers | The first report is an early heartbeat, at most one per second. The controller polls for the rest | 384 gateways report the same failure at once. Polls cost at most 65 calls/s at any size, and a controller of 0.3.0 understands the first report |
| Sequential probes, and a new connection after each timeout | Overlapping probes on a connection that is closed after 1 s of silence | TCP, TLS and the handshake take five round trips, so across sites a new connection would miss the timeout again. With overlapping probes, the failed share is that of the time in which the connection is stalled |
| Exclude the end with the highest failed share | First the targets that no gateway reaches, then gateways, then other targets | If two of three gateways lose all links but those between them, each target and each faulty gateway has a share of 2/3 |
| Every failed link between a gateway and a target excludes one end | Only those to three or most failure domains, or from three or most gateways | A chunk has three replicas, so one link is not required. Excluding a target costs its capacity, which stops writes at a high fill |
| etcd is a node of the graph | A failed link to it raises a gateway's score, and makes it the last choice as an owner | Such a gateway still forwards and reads. With four of five cut off, etcd would have had the highest score, and the failover would not have avoided them |
| Readmission after 5 s, doubling to 16 minutes | After eight clean probes, then 4 s more, doubling to 32 s | Existing tests require readiness 4 s after a repair. An excluded node is probed continuously, so 32 s are 160 probes of each link |
| Controllers store scores, and the active one resigns | The active one stores its failed links with each renewal, and a standby takes over | A score says nothing unless both tested the same links. A resignation also needs proof that a standby runs, which was half of `ConnectivityCheck` |
| Heartbeats are relayed too | A silent target stays up while a witness reaches it. A silent gateway is down after 3 s | Existing tests require such a gateway to be unready. The target's drive states are outdated meanwhile, which the status reports as `controller_unreachable` |
| Delete the starvation detector and `avoid_owner` | Both stay. The detector's rules for packet loss are gone | A starved gateway answers probes in 42 ms and delays writes for 14 s (`StarvedGatewayTest`). It has no failed link |

**A pause must not look like a failed link.** Three rules see to that. A prober discards a timeout if one of its own timers was 100 ms late. A
link must still fail 500 ms after the controller first saw it fail. And a member that is 550 ms late with a heartbeat leaves the cross-check with
all its results. A reported member sends its heartbeats at the base interval, so the last rule does not depend on the cluster's size.

**Both directions.** A firewall may block only the connections that nodes open to a controller. A controller's probe therefore names a return
address, the node probes that, and the next reply says whether it failed. This replaced the rules about members that "should send heartbeats",
with their exceptions for mounting targets, replaced addresses and congestion.

**Version 0.3.0.** The probe is the old `kProbeNode` with a payload, which an old node answers without repeating it. An old witness cannot be polled, so it
gets its peers in heartbeat replies and reports in heartbeats, as it always did. An old controller gets the same `unresponsive_addresses` as before,
without the links whose last two probes succeeded. While versions are mixed, an old standby never takes over from a running controller, and an old target does not relay.

## Tuning on real TCP

The processes ran in one network namespace with an MTU of 1,500 and no segmentation offload, and nftables dropped a random share of the packets in both directions.
The load was the fault tests' 300 operations/s, each fault lasted 25 s, and the machine's 32 cores had a load of 40 to 60.

A separate echo of 10,000 bytes every 200 ms, on 40 connections for 10 s, showed what a timeout can see. The figures are the shares of late replies.

| Loss | 1% | 2% | 5% | 10% | 20% | 40% |
| --- | --- | --- | --- | --- | --- | --- |
| Over 180 ms, which is any retransmission timeout | 0.02 | 0.05 | 0.16 | 0.46 | 0.95 | 1.00 |
| Over 300 ms | 0.00 | 0.00 | 0.03 | 0.22 | 0.89 | 0.99 |

The next table has the longest wait of each run, in seconds, while every link of the busiest of two gateways lost packets. Each row adds to the previous one. A star means that the gateway was not excluded.

| Version | 5% | 7% | 10% | 20% | 40% |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 4.5 | | 3.8* | | |
| Three of eight probes exceed 300 ms | 8.4* | | 11.6* | 3.1 | 2.5 |
| A probe also fails at 180 ms above the fastest one | 7.2*, 4.6* | | 2.5 | | |
| Three failures in a series, instead of among eight | 5.6*, 4.8*, 6.1* | 14.0 | 2.7 | 1.9 | 1.9 |
| A link counts as failing for two probes, not one | 3.8, 4.3, 4.3, 3.6, 8.6 | 6.4, 12.6, 2.5 | | | |
| Any loss to three failure domains supports one failed link | 4.8, 3.7 | 3.0, 5.8, 2.3 | 2.4 | 2.7 | 2.3 |
| The background loss remembers 3 s (final) | 4.2, 2.3 | 2.4, 2.4 | 3.3 | 2.6 | |

Heavy loss was never the difficulty. The range from 5 to 10% was: a 16 KiB write needs several connections in turn, so the owner's throughput collapses while seven of eight probes succeed.
The fourth row stayed blind for a reason that only a trace showed. A retransmission releases the late probe and the next one together, so "the latest probe failed" was true for
microseconds, and neither a heartbeat nor a poll ever saw it.

Other runs of the last version but one, one each:

| Loss | Result | Longest wait |
| --- | --- | --- |
| 5% on one gateway, except to the controller | Excluded after 3.7 s | 4.2 s |
| 2% on one gateway | Excluded after 2.6 s. It was not in three runs of earlier versions | 0.6 s |
| 20% that moves between two gateways every 12 s | Each is excluded within about 2 s. Up to two healthy targets (four in the final version) are excluded briefly, while both gateways' results show loss | 3.3 s |
| 10% on a target | Excluded after 1.7 s | 0.3 s |
| 20% on the active controller of three | One takeover | 0.3 s |
| 2% on all links of all three gateways | Nobody is excluded | 0.8 s |
| 5% on all of them | Ten exclusions of gateways and targets, and five failovers | 8.5 s |

**Loss on the whole network** was the price of that sensitivity. A faulty node must have twice the loss of the best one, but the lowest of a few means over eight probes is often 0, and
one lost SYN silences a new probe connection for 1 s. An independent tester (a model) measured 7.8 s at 3% loss on all links, against 3.0 s with 0.3.0, and up to 13 s at 5%, against 8.8 s.
In the background loss, a link with any failed probe in the last 3 s now counts as 25%. Three runs at 3% then had 0, 1 and 1 exclusions and waits of 1.3, 2.4 and 3.0 s, and one at 5% had two exclusions and 7.2 s.

**Loss that the suspects do not explain.** The controller's graphs of six further periods of 25 s, with 3 or 5% loss on all links, showed why healthy nodes were still excluded.
In each case one gateway or target had no loss on any of its few links, so the background was 0, while links between several other nodes lost probes. A real fault leaves
those links clean. The graphs were replayed through variants of the rule, together with six periods of 5 or 10% loss on one gateway or target. A replay cannot show what follows from another decision.

| While this many links without a faulty end are lossy | Exclusion needs a mean loss of | Wrong exclusions | Delay of the right ones |
| --- | --- | --- | --- |
| No such rule | | 7 | |
| One, or two | 0.5 | 1 | None |
| Two, unless one node explains them | 0.6 | 1 | None |
| Three | 0.6 | 1 | None |
| Two (chosen) | 0.6 | 0 | None |

The rule was chosen on those graphs. In 30 later periods of 6 s at 5%, a replay without the exception below made 2 wrong exclusions, against 11. With the final binary on a loaded machine,
one of nine periods of 25 s excluded two healthy nodes, 1.9 s after its start. The longest waits of those three runs were 9.0, 9.1 and 9.7 s, against 8.8 s with 0.3.0. So wrong exclusions are rarer, not gone.

The price is that a mildly lossy node stays included while a second one is too mild to be selected. A link between two gateways that loses every probe still excludes one, because no request can be forwarded over it.

**A failure was confirmed without a new probe.** A thread with many links in doubt probes each every 800 ms. After a partition had healed, two polls 500 ms apart returned the same old results, and the
ready gateway was excluded: `ManyDomainReadinessTest.UnreadyWithOnlyAThirdOfTheDomains` failed for 8 of 20 seeds. A poll now ends the slowdown at once, and all 20 pass.

## Other measurements

- **Saturation.** Four gateways, eight targets with memory drives, three controllers and the generator shared four cores for 30 minutes, at 86% full with 256 requests in flight. They took 3,354 appends/s,
  and the longest wait was 0.8 s. No node was excluded or down, and there was no failover or takeover. That build lacked only the memory of the background loss, and the independent tester's three fixes.
- **A stalling controller** (1.85 s of every 1.9 s) and a paused owner: 2.4, 2.4 and 2.7 s, against 11.5 s.
- **Simulator.** Seeds 1 to 3,000 pass, with MTU black holes and packet loss among the faults.
- **Size.** The goal of less code was missed: `controller/` and `cluster/` grew by about 210 lines. The relay, the readiness without a controller and the starvation detector were not in the estimate of 700.

## What remains

- At 5% loss on all links, a healthy node is still excluded briefly at times, and TCP alone makes waits approach 10 s.
- When heavy loss moves from one of two gateways to the other, healthy targets are excluded for a few seconds.
- At 5 to 7% a gateway is often included again once or twice, because its first exclusion has no hold.
- A link that is slow but delivers each probe in time is not detected, nor is one whose round trip exceeds 300 ms usable. `stall_timeout` and the starvation detector cover the first case.
- A target that the controller does not hear stayed up with its last report. That now [has a limit](missing-copies.md).

## Wrong guesses

- **The probes caused the overload that they measured.** A gateway that opened a range through a link of 1,000 packets/s found 69 of 640 targets late, probed 32 of them five times per second,
  and lost its heartbeats. With more than eight links in doubt the probes now slow down, and a target is first asked with a small request.
- **An excluded gateway still made clients wait 10 s.** Its writes waited 4 s for credits, and a large body repeated its pieces for 10 s. Both now give up when the gateway is not ready.
- **A healthy target was excluded on one gateway's evidence,** while the other's first probe was pending. A target now needs two.
- **An overloaded controller was replaced again and again.** While 1,000 nodes registered through links of 4,000 packets/s, the active controller's probes timed out and the idle
  standbys' succeeded. There were six terms in 40 s, each of which sent every node the whole map, and the cluster never started. Doubling the delay of each takeover was not enough.
  A controller now reports no links while registrations and late heartbeats exceed the prompt ones by over 20 per second. One that is cut off gets few requests, and prompt ones.
- **Five witnesses for each silent node** sent 2,615 probes in 2 s when the controller lost all heartbeats, against a limit of 1,500. Two suffice.
- **The same evidence does not always give the same decision.** The bonus for an earlier exclusion changes the order of the greedy search, and in some graphs of six nodes that adds
  a target in the second round. The test now requires a fixed point within three rounds, and all graphs have one.
- **A healthy gateway became unready when an owner returned**, without a controller. The target that it asked reached the owner while its own link still needed eight answers. That rule now needs three consecutive checks.
- **A gateway reported a target only after a small request had failed.** On TCP that happens behind a lost large one, but not in the simulator, and it took 1 s. It now probes as soon as it suspects the target, unless it suspects more than eight.
