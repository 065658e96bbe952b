# A partitioned gateway, or one whose link dropped large packets, served a removed key

**Found by** an independent tester (a model), in the [first fix](revocation-misses-a-gateway.md).

| Trigger | Symptom |
| --- | --- |
| A gateway reaches only its clients during `key remove`, and the partition ends 5 to 8 s later | In 6 of 9 rounds the key was served for up to 0.9 s after that end. Once it deleted two objects |
| The log of key changes exceeds one packet, and a gateway's link drops large packets | The key read and deleted objects for as long as the fault lasted |

**Cause.** A round of calls to the peers counted as a check after 300 ms, even if none had answered. And the only reply that could report a newer log contained all of it.

**Fix.** A round asks for the version of each peer's log, which is a few bytes. It counts only if some peer has answered, and the gateway has applied the highest version of the answers.
The log itself is fetched in another lane, since a lost large packet blocks its connection. Rounds overlap, so a call that a partition has lost no longer suppresses the next ones for 5 s.
A gateway whose check has expired is unready. In the first run of this fix it held every request and still reported itself ready.

| Rejected option | Against |
| --- | --- |
| Remember the highest version that a peer has reported, and refuse requests until it is loaded | If that peer dies while etcd has no majority, reads stop until etcd returns |
| Always require an answer | The only gateway of a cluster would stop reading when it loses etcd and the controllers. So the owner of all ranges needs none |

**Cost.**

- A gateway answers 503 if it lacks etcd, every controller and every other gateway, unless it owns all ranges. Before, it read from its own ranges.
- Without etcd, a revocation takes two round trips. Requests wait if every peer needs over 1.25 s to answer, or about half of that during a revocation. The unit test that expected no waits at a latency of 2 s now uses 450 ms.

**Open:** [nodes that are partitioned together](partitioned-nodes-miss-a-revocation.md).

**Tests.** `RoundWithoutAnAnswerIsNoCheck`, `GatewayRefusesRequestsWhileAPeerHasANewerLogThatDoesNotArrive` and `test_gateway_refuses_a_key_that_was_removed_during_its_partition`.
