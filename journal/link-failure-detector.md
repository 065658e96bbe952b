# One failure detector for links

## Problem

Version 0.3.0 handled dead nodes well and half-dead ones badly. Eight components with 1,608 lines each guessed which end of a link was at
fault, with three kinds of probe and four kinds of majority, and seven known issues remained. They had three causes: small probes pass an MTU
black hole, large echoes waited behind reads on the bulk lane, and a faulty gateway's vote counted like any other.

## Design

| Part | Job |
| --- | --- |
| `cluster/link_monitor` | Measures. One probe of 10,000 bytes each way, on its own lane, every 200 ms with a timeout of 300 ms. Three failures among eight fail the link, and eight answers clear it |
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
without the links whose latest probe succeeded. While versions are mixed, an old standby never takes over from a running controller, and an old target does not relay.

## Wrong guesses

- **An overloaded controller was replaced again and again.** While 1,000 nodes registered through links of 4,000 packets/s, the active controller's probes timed out and the idle
  standbys' succeeded. There were six terms in 40 s, each of which sent every node the whole map, and the cluster never started. Doubling the delay of each takeover was not enough.
  A controller now reports no links while registrations and late heartbeats exceed the prompt ones by over 20 per second. One that is cut off gets few requests, and prompt ones.
- **Five witnesses for each silent node** sent 2,615 probes in 2 s when the controller lost all heartbeats, against a limit of 1,500. Two suffice.
- **The same evidence does not always give the same decision.** The bonus for an earlier exclusion changes the order of the greedy search, and in some graphs of six nodes that adds
  a target in the second round. The test now requires a fixed point within three rounds, and all graphs have one.
- **A healthy gateway became unready when an owner returned**, without a controller. The target that it asked reached the owner while its own link still needed eight answers. That rule now needs three consecutive checks.
- **A gateway reported a target only after a small request had failed.** On TCP that happens behind a lost large one, but not in the simulator, and it took 1 s. It now probes as soon as it suspects the target.
