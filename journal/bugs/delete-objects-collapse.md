# Concurrent DeleteObjects almost all failed

**Found by** an independent tester (a model) of the S3 clients.

**Symptom.** Clients repeat DeleteObjects of 1,000 absent keys for 10 s, on two gateways of a busy machine, while eight vehicles append. One run each:

| Clients | 200 and 503 before | After | Longest append before | After |
| --- | --- | --- | --- | --- |
| 32 | 1,145 and 0 | 929 and 0 | 0.11 s | 0.10 s |
| 256 | 112 and 1,243 | 1,470 and 0 | 0.38 s | 0.05 s |
| 1,024 | 2 and 1,315 | 1,388 and 1,322 | 3.7 s | 0.11 s |

**Cause.** Admission counted a DeleteObjects as one request, although it has 128 keys in progress. The queue for the owner then shed single keys. Since
[one refused key fails the request](delete-objects-hides-failover.md), the owner's whole throughput went to requests that failed and were repeated.

**Fix.** A gateway thread executes eight DeleteObjects of one credential at a time. The others wait in order, and after 4 s get 503 without any effect.

**Rejected without a run.** Refusing the ninth at once would use up the attempts of an SDK during a short burst. One limit for all credentials would let one delay the others.

**Cost.** If eight requests wait for a failover, the credential's other DeleteObjects on that thread wait too. Enough threads or credentials can still overload one
owner, which then sheds keys.

**Test.** `DeleteObjectsTest.ExcessIsRefusedAsWholeRequests`.
