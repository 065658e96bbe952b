# Failure detection and map distribution

## Problem

A request may wait 1 s after a gateway is killed and 2 s after it is paused, yet saturation must cause no failover, and
one controller must serve 1,000 nodes.

## Decisions

The alternatives in this table were rejected by reasoning. They were not built. The long polls of its first row were
replaced later: see the last section.

| Decision | Alternative | Reason |
| --- | --- | --- |
| Heartbeats are long polls that a map change completes | Nodes poll, and refresh after a failed request | A refresh that precedes the new assignment has to be repeated. A pending poll costs one hop |
| An overdue heartbeat or a complaint triggers a probe; a refused connection is conclusive | A shorter timeout | Kills are found quickly, and the timeout can stay at 1.2 s |
| A gateway verifies a suspicion with its own probe on the control lane, and a majority of gateways must agree | Count overdue requests | Overload makes requests overdue everywhere, and a failover would add to it |
| Timeouts use a clock that advances by at most 200 ms per tick | Detect a pause and reset every timer | One mechanism covers pauses, CPU starvation and clock jumps |
| A controller that hears fewer than half of the nodes resigns, with a timeout that doubles across terms | Never act without a majority | When most nodes really are down, the rest must still get the ranges |
| Failover commits 16 roots at once, and single roots after a conflict | Repeat the batch | An owner that still reaches etcd fails a batch by updating any one root |
| A node id is a CRC of its name | A counter in etcd | Segment tables hold target ids, which must survive a rebuild of etcd |
| Registration probes the boot id before its CAS | Trust the request | A delayed request of a dead process would replace its successor |

## Measurements

`controller_test`, with fake gateways and targets on a virtual clock and 5 ms per etcd call. The times are the bounds
that the tests assert, until a surviving gateway has the new routes. Recovery is not included.

| Fault | Bound |
| --- | --- |
| Gateway killed; with a peer's complaint | 500 ms; 50 ms |
| Gateway isolated, still updating each of 32 roots about 40 times per second | 1.4 s |
| Gateway cut off from its peers only; from targets only | 1.7 s; 1.4 s |
| Active controller, a gateway and two targets killed | 2 s |

With 48 gateways of 4 threads, 320 targets of 12 drives and 1,536 ranges, steady control traffic is 1,760 RPCs/s and
5.0 MB/s. By calculation, about 3.8 MB/s of that is the GC histograms, which the test fills to their worst case of 400
classes. The 32 ranges of a killed gateway move in two transactions.

One run on real processes (3 gateways of 2 threads, 6 targets, 3 etcd members, `fleet` at 2,000 appends/s of 4 KiB, on
32 cores at a load average above 50) paused a gateway, and later killed one together with the active controller. The
longest wait was 1.37 s, there was no other failover, and planned changes took 25 to 135 ms up to their commit.

## Wrong guesses

- In that run, the new controller assigned a killed gateway's ranges 16 ms into its term, and both went to one survivor.
  It now waits up to 200 ms for first heartbeats, and up to 5 s when most gateways of a large cluster have just gone down.
- In that run, a gateway that returned was briefly declared unreachable by complaints from its absence. Complaints now
  count only 600 ms after heartbeats resume.
- `failover_count` first counted each verdict. Three tests showed that this included ranges that another controller had
  already replaced. It now counts committed assignments.
- etcd parses every PEM block of `--trusted-ca-file` as a certificate, so that file cannot also hold a private key.

## A bounded packet rate

The controller failed on 1,000 one-core machines ([production-shape.md](production-shape.md)). A heartbeat costs three
packets, so 3,200 per second were about 10,000. Each route change also completed every gateway's long poll, each late node
was probed, and a node that found no controller retried ten times per second.

| Decision | Alternative, not built | Reason |
| --- | --- | --- |
| One factor stretches all intervals to 600 heartbeats/s | One heartbeat per process | It saves nothing with one thread per gateway, and hides a stuck thread |
| The same | Relays aggregate heartbeats | The bytes stay the same, and a failed relay looks like many failed nodes |
| Heartbeats are answered at once, and changes go down a tree of fan-out 8 | Keep long polls for small clusters | Every test then runs the one mechanism. The round trip also became a signal for the balancer |
| Peers with pending requests report a failure, at a random time within 200 ms | Each member has fixed observers | Nobody waits for a gateway that gets no requests |
| With over 24 late nodes, a verdict needs two peers. Each late node is probed by its four responsive predecessors | Declare nothing down then | A failure domain of 77 targets is late too, and a gateway may fail meanwhile |

| Packets/s at the active controller's machine | Before | After |
| --- | --- | --- |
| 48 gateways and 320 targets | About 8,000 (11,300 less an etcd member's 3,300) | 2,100 |
| About 1,000 nodes | 10,000, and no append served | 1,700 to 2,900, as processes on 368 machines |

The changes were measured only together. [figures-of-0.1.0.md](figures-of-0.1.0.md#1024-processes) has the failover times.

- A gateway that failed together with the controller took 14 s to fail over in the simulator, and 11 s with 128 real
  processes. Every node is late at the start of a term, so verdicts needed peers, but the controller learned addresses only
  from heartbeats and so ignored the reports. It now takes them from etcd: 3.9 s in the simulator.
- The first simulator test passed with failovers of 5 ms. It found the owner by a name prefix, so it killed `gateway1` for
  `gateway123`. An assertion on the failover count exposed that.
- Killed gateways were found within 500 ms by their missing heartbeats. In a large cluster that then took a peer's report,
  so `ScaleTest` sent one, until [staggered heartbeats](wait-tails-and-false-failovers.md) restored its check.

## 30 minutes at saturation

At b67122a, 4 gateways of 3 threads and 12 targets with four 512 MiB drives shared 8 cores, under `fleet` at 85% full with 256
requests in flight. They took 10,855 appends/s with no failover and no error, and the longest wait was 352 ms. The log's only
reassignment preceded the load: the first range had waited 7 s for targets that were still allocating their memory drives.

## The resulting rules

### Heartbeats and the map

Each gateway thread sends a heartbeat every 200 ms, and each target every 400 ms. If that would exceed 600 heartbeats/s,
the controller lengthens both intervals by one factor, so it handles about 2,000 packets/s at any size. With 384 gateway
threads and 613 targets they are 1.2 and 2.3 s. Load, free space and drive write counts are then that old. The heartbeats of a
gateway's threads are evenly spaced, so the controller finds a killed one of 48 gateways with four threads within 0.5 s by itself.

The controller sends a change of the map to eight members, which forward it in a tree. Heartbeat replies supply what a
member has missed.

### Failures

A gateway probes a peer whose reply is 100 ms late, and reports it if the probe fails. The controller then probes it too,
and the timeouts below apply. Without a report, they grow by twice the time that was added to the heartbeat interval.

| Observation | Action, with default settings |
| --- | --- |
| A gateway refuses a connection, restarts, or sends no heartbeat for 1.2 s | Its ranges go to the least used threads of other gateways |
| Most gateways cannot probe a node that still sends heartbeats | It is `unreachable`, and gets no ranges or new segments until they can |
| A range stops, or is missing from its owner's reports for 0.8 s | It is assigned again |
| A range makes no progress for 7 s, or for 1 s while its owner cannot reach a running target | It is assigned again, and the timeout doubles |
| A target refuses a connection, or sends no heartbeat for 2.5 s | It is `down`. After 20 s it is `lost`, and its replicas are repaired |
| The heartbeats of more than 24 nodes are late | For 10 s, the heartbeat limit is halved and balancing stops. A node is down only if two peers cannot probe it, or one if it refuses connections |
| The controller hears fewer than half of the nodes | It declares none down by itself for 2 s, then resigns if there is another controller |
| The active controller does not renew its term for 2 s, or for 0.6 s and refuses connections | Another controller takes over |
| etcd's revision is below one that a running node has seen | The cluster halts |
