# Nodes that are partitioned together serve a revoked key when the partition ends

**Open. Found by** reading the [fix for a single gateway](unanswered-round-counts-as-check.md). A unit test shows it; it was not reproduced on real processes.

**Symptom.** A gateway is cut off from etcd and from every node that has a revocation, but reaches another gateway or a controller, or owned all ranges. Its cache stays current.
When the partition ends, it can forward a request before its next round has fetched the revocation. That normally takes under a second. The revoking command has warned about that gateway.

**Cause.** The gateway cannot distinguish this from an etcd without a majority plus some dead nodes, in which reads must continue.

| Option, compared by reading | Against |
| --- | --- |
| Count a round only if a controller, or every owner, has answered | One side of a partition between sites usually has a controller. And the loss of one host with the only etcd, the only controller and a gateway would stop all reads |
| Forward a request only to an owner that has answered a recent round, or send the log's version with each request | The likely fix. Each attempt to forward needs the test, since the owner can change while a request retries, and the request must then be authenticated again. That changes the path of every request, and was not tried, for lack of time |

**Test.** `GatewayThatWasPartitionedWithAPeerChecksBeforeItServes` is expected to fail.
