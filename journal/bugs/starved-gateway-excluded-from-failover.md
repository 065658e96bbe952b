# A range stayed unassigned although an excluded gateway had the memory for it

**Found by** an independent tester (a model) of the core.

**Symptom.** Any two of three gateways could hold the indexes. One was starved and recovered, and another crashed 5 s later. GETs waited 25 s.

**Cause.** The [exclusion of starved threads](starved-gateway-keeps-ranges.md) applied even if a range fitted on no other thread. It lasts up to 16 minutes.

**Fix.** All exclusions end when a range finds no owner. A starved thread therefore also keeps a range that fits nowhere else. The tester's script then showed no wait.

**Rejected.** Comparing the sum of the indexes with the sum of the memory: a range may fit the sum and no single gateway.

**Cost.** Without spare memory, a starved gateway serves ranges slowly.

**Test.** `StarvationWithOneSpareGatewayTest`.
