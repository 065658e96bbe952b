# A partitioned gateway stayed ready

**Found by** an independent tester (a model) of the core.

**Symptom.** One of three gateways lost its links to all nodes, while the proxy still reached it. For as long as that lasted, a third of the requests waited 4 s for a 503, and 5% of boto3's appends took 10 to 32 s, behind both documented proxies.

**Cause.** Readiness ignored connectivity. nginx has no health checks, and does not count a 503 as a failure.

**Fix.** The opposite error is worse, because HAProxy stops everything if all gateways are unready. So the node with the most information decides:
- A controller that renews its term (`IsolationDetector`) uses the existing reports of unresponsive peers. A gateway is isolated if most gateways cannot reach it, or if it misses a range's owner, or targets in three or all domains, after the gateways have had time to vote on those. None is isolated unless another has no such fault.
- Without that decision, a gateway thread (`IsolationMonitor`) probes one target in each of at most 16 domains: every second while requests are late, and otherwise every 2.5 s. It is isolated if, twice in a row, none answers, a target relays that the controller has declared it down, or only a minority answers and etcd is unavailable.
- An isolated gateway is unready, holds requests for 0.5 s instead of 4 s, and closes the connection of a request with `X-Forwarded-For`.

The longest request of 40 boto3 clients, in one run each on a loaded machine, with three gateways and five targets:

| The gateway loses | HAProxy | nginx |
| --- | --- | --- |
| All nodes, measured from 12 s later (the tester's case; before: 32 s and 31 s) | 0.1 s | 1.0 s |
| All nodes | 4.8 s | 4.8 s |
| All nodes but one target, which loses the others too | 6.3 s | 5.6 s |
| The targets | 5.8 s | 6.1 s |
| The other gateways | 3.5 s | 2.7 s |
| The controller | 2.3 s | 1.7 s |

**Attempts.** A purely local rule (fewer than two domains answer) was not built: it makes every gateway unready if two of three domains fail while no controller runs, although reads work then, and it misses the last two rows. The first version probed as soon as the controller had been silent for 1 s, which tripled the probes in `ScaleTest.ProbesDoNotAmplifyControllerOverload`. Waiting 5 s before the first round, or reading etcd only after the probes, took over 6 s to notice a partition.

**Cost and limits.** If only the link between two owners fails, both become unready. If all controllers and all targets fail, every gateway is unready. The only two gateways may exchange roles after their link fails, because votes are per thread (1 of 20 seeds).

**Tests.** `GatewayReadinessTest`, `TwoGatewayReadinessTest` and `ManyDomainReadinessTest` in the simulator, and `test_proxies_avoid_gateway_that_reaches_no_controller_and_no_target`.

## Without a controller and the other gateways

A gateway that missed only the other gateways could not tell that from their crash. It stayed ready, and answered 503 for their ranges.

Each round now also probes one other owner of a range, and up to 16 if that fails. If none answers, the thread has a target probe them. It is isolated if the
target reaches one that does not miss all other owners too, so the gateways stay ready if all links between them fail. On real processes, the gateway was unready 4 s after the partition.
One that still reaches some owner stays ready.

The tests are `UnreadyWithoutTheOwnerWhileControllersAreDown` and `ManyOwnerReadinessTest`.

## What remains

Without etcd, a gateway that reaches few failure domains sees what a partitioned one would. In the simulator, with etcd down:

| Failed domains | Controllers | Gateways | A direct GET of a trip |
| --- | --- | --- | --- |
| 3 of 6, or 4 of 7 | Running | Ready | Succeeds |
| 2 of 4 | Running | All unready | Fails, so readiness is right |
| 4 of 7 | Down | All unready | Succeeds, but HAProxy would not send it |

In the first and last row, the trip's three targets were among the survivors. `ReadinessKnownIssueTest` has the last row as an expected failure.

One fix was built: stay ready if three domains answer, unless every other owner is silent. It corrected that row, but kept an owner ready on the minority's side of a partition
(`ManyDomainReadinessTest.UnreadyWithOnlyAThirdOfTheDomains`), which takes only one fault, so it was undone. A sole owner sees the same targets and owners in both cases.
Telling them apart needs the addresses of all gateways, which the cluster map does not have.
