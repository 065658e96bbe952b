# Partitioned gateways voted every healthy target out of service

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** Two of three gateways lost their links to the targets and the third gateway, and still reached the controller. All targets and the connected gateway became `unreachable`, and no append succeeded while the partition lasted.

**Cause.** `detect_partitioned_members` followed a majority of the gateways, whatever else those could not reach.

**Fix.** A gateway has no vote while it misses targets that the controller hears in three failure domains, or so many that it cannot write, unless that holds for every gateway. It keeps probing what it reported, so its vote returns only with its links. Counting only the best connected gateways was rejected without a trial: one target that 47 of 48 gateways miss would have moved all ranges to the last one.

**Test.** `PartialPartitionTest.GatewaysWithoutLinksToTargetsCannotOutvoteTheConnectedOne`.
