# While a target was down, kept trips had no limit

**Found by** an independent tester (a model) of the [fix for evictions during outages](outage-evicts-kept-trips.md), which caused it.

**Symptom.** One of five targets was killed, and the gateway restarted. Deleted trips then took 30% of the capacity instead of 1%.

**Cause.** The controller ordered no eviction while the capacity was provisional. A restarted gateway had no budget, and any other allowed each range the whole 1%.

**Fix.** The controller evicts during an outage too. Its budget then includes the absent drives, by their watermarks, which etcd stores. It subtracts no unplaceable space and may count replaced drives, so it errs toward keeping.
A gateway that has seen no exact capacity admits a trip by the provisional one, because an oversized trip would now evict all others.

**Rejected.** Sending that budget to the gateways would be exact, but needs a new field for a small gain.

**Cost.** Until the outage ends, such a gateway's largest kept trip is smaller by the absent share, and its ranges wait two heartbeats for each eviction.

**Test.** `KeptTripEvictionTest.RestartedGatewayEvictsWhileATargetIsDown`.
