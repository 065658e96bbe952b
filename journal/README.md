# Journal

Each file records design decisions: the problem, the options, the measurements and the wrong guesses. Its figures and
open problems are those of the commits that it describes. [docs/](../docs) describes the current product.
[bugs/](bugs/README.md) has one file for each bug that was found in or since version 0.2.0.

| Area | File | Subject |
| --- | --- | --- |
| Summaries | [mechanisms.md](mechanisms.md) | Writes, reads, recovery, the controller, RPC, buckets and upgrades, with links to the source |
| | [space-management.md](space-management.md) | Zone classes, segment states, pacing, GC, placement and repair |
| | [open-finds.md](open-finds.md) | Bugs that testers have shown, and that have no fix or test yet |
| Protocol | [range-protocol.md](range-protocol.md) | Standbys, key locks, splits, shared segments and bucket deletion |
| | [time-in-replies.md](time-in-replies.md) | Dates after a suspension, without a query per write |
| | [witness-rule.md](witness-rule.md) | Which replicas recovery may believe, and the fault combinations that the simulator excludes |
| | [production-control-plane.md](production-control-plane.md) | The restore check, index memory and mass restarts with 2,304 ranges; new seeds in CI |
| | [process-members.md](process-members.md) | One registration, heartbeat and map per gateway; the control plane at five times production |
| | [control-plane-recovery.md](control-plane-recovery.md) | Map fetches apart from heartbeats, and the simultaneous start of 1,000 nodes |
| | [connection-sharing.md](connection-sharing.md) | Sockets that grow with nodes, and not with pairs of threads |
| | [failure-detection.md](failure-detection.md) | Fast failover without false suspicions, with 1,000 nodes on one controller |
| | [link-failure-detector.md](link-failure-detector.md) | One detector for partitions, packet loss and MTU black holes, and takeovers by better connected controllers |
| | [missing-copies.md](missing-copies.md) | Unreachable, unheard and crash-looping targets are repaired like dead ones |
| | [slow-etcd-members.md](slow-etcd-members.md) | Calls to a slow etcd, and replacing its leader |
| | [overload-after-a-restart.md](overload-after-a-restart.md) | A range moves only if another owner could do better |
| | [gateway-capacity.md](gateway-capacity.md) | Slow gateways get less load |
| | [hedges-on-busy-links.md](hedges-on-busy-links.md) | Hedges and relays when links are the limit |
| | [load-aware-choices.md](load-aware-choices.md) | Choosing targets by their observed load |
| | [range-balancing.md](range-balancing.md) | Balancing load with few ranges |
| | [large-failover.md](large-failover.md) | Failover time against index size |
| | [etcd-rebuild.md](etcd-rebuild.md) | Reconstructing etcd from the zones |
| | [target-list.md](target-list.md) | How the drives tell a rebuild which targets exist |
| | [cluster-identity.md](cluster-identity.md) | Which drives belong to a cluster when etcd is empty |
| | [cluster-version.md](cluster-version.md) | Rolling upgrades, finalization, and refusing a release that cannot be changed |
| Storage | [zone-format.md](zone-format.md) | Torn writes, footers, superblocks and packed records |
| | [zns-backend.md](zns-backend.md) | NVMe passthrough, and its test on QEMU |
| | [drive-write-path.md](drive-write-path.md) | The cost of a write to a memory or file drive |
| | [target-batches.md](target-batches.md) | Fixed-layout messages, the fused CRC and copy, and the limit of file drives |
| | [index-layout.md](index-layout.md) | Index bytes and time per object |
| | [erasure-coding.md](erasure-coding.md) | Coded segments: the options, the format, and how replica counting would lose their data |
| | [coded-placement.md](coded-placement.md) | Bounded sets of targets for coded segments |
| | [coding-operation.md](coding-operation.md) | Switching the code, and repair, drain and rebuild with it |
| | [coded-gc.md](coded-gc.md) | GC with a code: a full cluster, eager or lazy conversion, and the benchmark at twice the data |
| | [placement.md](placement.md) | Bounded against random target triples |
| | [garbage-collection.md](garbage-collection.md) | Write amplification and admission at 85% fill |
| | [gc-pacing.md](gc-pacing.md) | Whole outputs, and the rates of GC and writes |
| | [gc-traffic.md](gc-traffic.md) | The default zone size, and reading a victim once |
| | [retained-chunks.md](retained-chunks.md) | Maintenance moves the chunks that the download of a deleted object has yet to read |
| | [leases-and-gc.md](leases-and-gc.md) | Why only a renewed read lease restricts GC |
| | [full-cluster-deletes.md](full-cluster-deletes.md) | Deletes that need more space than the reserve has |
| | [zone-exhaustion.md](zone-exhaustion.md) | Why faults used up the reserve, and the rule that each step returns its zones |
| | [zone-classes.md](zone-classes.md) | Reservations in ordered classes, their model, and few large zones |
| | [space-rules.md](space-rules.md) | Which rules reservations made unnecessary, and the module boundaries |
| | [standby-supply.md](standby-supply.md) | Root updates and zone calls per append |
| | [zone-supply.md](zone-supply.md) | Where the free space goes on 320 small targets, refused standbys, and GC behind long round trips |
| | [small-targets.md](small-targets.md) | Write amplification with many targets of 128 zones |
| Requests | [io-layer.md](io-layer.md) | The event loop, sockets and TLS |
| | [baseline.md](baseline.md) | The first figures, and the gain since the tag `baseline` |
| | [hot-path.md](hot-path.md) | CPU per request, and the gain of each change |
| | [library-replacements.md](library-replacements.md) | The gain of each piece of code that replaces a library |
| | [batching.md](batching.md) | Timed rounds and loop periods below saturation, and how a thread recognizes a closed loop |
| | [peak-rate.md](peak-rate.md) | What limits the peak, and ten attempts to raise it |
| | [append-path.md](append-path.md) | Loop pacing, packed rounds, deadlines, and randomized trials of each change |
| | [relayed-replication.md](relayed-replication.md) | One target relays a round to the other two |
| | [overload.md](overload.md) | Load shedding, credits, read pacing, TLS reconnects and stalled readers |
| | [stale-drive-readmission.md](stale-drive-readmission.md) | A needed stale drive serves again with its contents, instead of being erased |
| | [write-queue.md](write-queue.md) | The owner orders writes by their first attempt, with tickets and grants; waits under faults at 85% full |
| | [read-path.md](read-path.md) | The chunk cache, zero-copy replies and vectorized MD5 |
| | [large-bodies.md](large-bodies.md) | Copies at the targets, hashing on worker threads, and the limits of one stream |
| | [owner-routing.md](owner-routing.md) | A port per thread, and how HAProxy learns the owners |
| | [following.md](following.md) | Streaming a live trip: hints from the owner, stalled followers, proxies and players |
| | [build-flags.md](build-flags.md) | Profile-guided and link-time optimization |
| | [cache-misses.md](cache-misses.md) | What reads, small batches and cache misses cost; huge pages and prefetching |
| | [s3-front-end.md](s3-front-end.md) | Slow clients, credentials, conformance, form uploads and pipelined PUTs |
| | [recoverable-deletes.md](recoverable-deletes.md) | Keeping deleted trips within 1% of the capacity, and what that costs GC |
| | [copy-records.md](copy-records.md) | A copy records its size in its source, so that a move loses no append |
| | [legal-hold.md](legal-hold.md) | Holds that survive tagging, and trips that stay closed |
| | [gateway-cost.md](gateway-cost.md) | What the front end, reads and GC cost a gateway, and each attempt to lower it |
| | [batched-data-path.md](batched-data-path.md) | The rebuilt RPC layer, the cost by part, and scheduling trials |
| | [gateway-batches.md](gateway-batches.md) | Fixed-layout writes and log records, and requests without coroutines at the owner |
| | [tls-cost.md](tls-cost.md) | Vector AES through an OpenSSL provider, and handshakes off the event loop |
| Testing | [simulation.md](simulation.md) | The simulator, and the bugs that it found |
| | [lasting-faults.md](lasting-faults.md) | The simulator with faults that never heal, and which outages it finds |
| | [planted-bugs.md](planted-bugs.md) | Whether the simulator detects known bugs |
| | [fault-tests.md](fault-tests.md) | Faults on real processes |
| | [fault-test-review.md](fault-test-review.md) | Which changes made a fault test less strict |
| | [independent-check-0.4.0.md](independent-check-0.4.0.md) | Histories, upgrades and late requests on real clusters, compared with 0.3.0 |
| | [independent-check-of-failure-detection.md](independent-check-of-failure-detection.md) | Lossy, slow and partitioned nodes on real TCP, compared with 0.3.0 |
| | [independent-check-of-the-data-path.md](independent-check-of-the-data-path.md) | Relays, copies, HAProxy, an upgrade and STS under faults |
| | [independent-check-of-coding.md](independent-check-of-coding.md) | Coded data under faults on real processes, and new simulator seeds |
| | [independent-check-of-the-queue-and-balancer.md](independent-check-of-the-queue-and-balancer.md) | Histories at 85% full with replicas, a code and an upgrade, and which waits were starvation |
| | [independent-check-of-events-and-quotas.md](independent-check-of-events-and-quotas.md) | Events, idle trips, usage and quotas under faults, with bad receivers and bad input |
| | [last-independent-check-of-0.4.0.md](last-independent-check-of-0.4.0.md) | Histories of the final code at 85% full, a drive that stayed stale, and verdicts on changed fault tests |
| | [request-leads.md](request-leads.md), [storage-leads.md](storage-leads.md) | Suspected bugs, what was run, and why they hold |
| | [independent-check.md](independent-check.md) | An audit of the promises on separate machines |
| | [deferred-replicas.md](deferred-replicas.md) | GC without a down or slow target, and fair admission |
| | [lost-capacity.md](lost-capacity.md) | Targets lost for good at high fill; the repair rate of large clusters |
| | [verified-replicas.md](verified-replicas.md) | Health that counts only verified copies, and three repair stalls |
| | [wall-clocks.md](wall-clocks.md) | Expiry that one wrong clock cannot advance |
| | [repair-rate.md](repair-rate.md) | Admission and pacing of repair at the targets, the grace period and the scrub rate |
| | [stalls-under-faults.md](stalls-under-faults.md) | GC and write admission during faults, even filling, few large zones, and hedges |
| | [wait-tails-and-false-failovers.md](wait-tails-and-false-failovers.md) | Rare long waits with two failed targets, saturated links, and staggered heartbeats |
| | [late-mutations.md](late-mutations.md) | Fencing the requests that a paused or isolated gateway still holds |
| | [overtaken-requests.md](overtaken-requests.md) | One check at the commit for every delay after a request's first byte, and for commands |
| | [key-marks.md](key-marks.md) | Which requests may be late, which wait for their close, and generations |
| | [generations.md](generations.md) | Generations that never return, and that cover appends and holds |
| | [production-shape.md](production-shape.md) | What failed with 48 gateways and 320 targets, and on 1,000 machines |
| | [runs-on-machines.md](runs-on-machines.md) | Faults at 85% fill on up to 420 machines, and two regressions |
| | [production-node-count.md](production-node-count.md) | Two runs of 0.4.0 on 48 gateways and 320 targets, and what limited them |
| | [thousand-machines.md](thousand-machines.md) | Reads of 38 GB/s on 500 machines, and a main job that decayed because of a few slow targets |
| | [where-the-time-goes.md](where-the-time-goes.md) | The main job against its limit: phases, tails, CPU time and waits |
| | [production-geometry.md](production-geometry.md) | The rig with synthetic drives; lookups, restarts and stalls with 94,000 large zones |
| | [stale-reads-and-replays.md](stale-reads-and-replays.md) | Stale etcd reads, and delayed copies of a first append |
| | [figures-of-0.1.0.md](figures-of-0.1.0.md) | Throughput, peers, waits under faults, index costs and large clusters in that version |
| | [figures-of-0.2.0.md](figures-of-0.2.0.md) | Throughput, cost and waits under faults in that version |
| | [figures-of-0.4.0.md](figures-of-0.4.0.md) | Single runs against 0.3.0, and measurements that failed |
| | [cost-of-0.3.0.md](cost-of-0.3.0.md) | What the fixes of that version cost the main job |
| Tools | [load-generator.md](load-generator.md) | Verified load, history checking, a phase's duration and backlogs |
| | [benchmark-rows.md](benchmark-rows.md) | Rows for links, defaults, large bodies and backlogs, and their figures for 0.3.0 |
| | [quotas.md](quotas.md) | Counting usage on demand, and a bound on a quota's overshoot without a timer |
| | [events.md](events.md) | Events in the mutation's own record, their bounded backlog, and closing idle trips only in writable time |
| | [refused-appends.md](refused-appends.md) | Why a refused append restarts the idle time of its own trip |
| | [sts.md](sts.md) | Credentials over STS, policies, and revoking a session without a clock |
| | [revocation-delivery.md](revocation-delivery.md) | Revocations without etcd, after a pause, and with a stuck thread |
| | [safe-defaults.md](safe-defaults.md) | Revocations, changing the cluster secret, HAProxy and host resources |
| | [operations.md](operations.md) | Build time, the status page, etcd restarts and operator errors |
| | [operator-errors.md](operator-errors.md) | Misspelled failure domains, unmounted disks and changed hostnames |
| | [operator-trial-0.4.0.md](operator-trial-0.4.0.md) | Installing, coding, replacing drives and upgrading from the manual alone; what was moved out of the guides |
| | [changes-in-0.2.0-and-0.3.0.md](changes-in-0.2.0-and-0.3.0.md) | The smaller changes of behavior in those releases |
