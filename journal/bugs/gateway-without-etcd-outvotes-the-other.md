# A gateway without etcd voted the healthy one unreachable

**Found by** an independent tester (a model) of the core, with random combinations of failed links.

**Symptom.** One of two gateways lost its links to etcd and to the other. In three of four partitions it got all ranges, could recover none, and requests failed for the whole 30 s.

**Cause.** Of two gateways that suspect each other, the first to vote remained, whether or not it could serve.

**Fix.** A gateway without etcd has no vote, like one that misses most targets, unless no gateway is better connected.

**Cost.** Its reports of unreachable targets do not count either.

**Test.** `TwoGatewayPartitionTest`.
