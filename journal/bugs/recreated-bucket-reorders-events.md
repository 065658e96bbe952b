# A recreated bucket's events overtook the backlog of its predecessor

**Found by** an independent tester (a model).

**Symptom.** A key's last event said that it was deleted, although it existed.

**Cause.** Queues are per bucket id, and the two ids can be in different ranges.

**Fix.** DeleteBucket asks the closed ranges for a backlog, and stores a system record if there is one. Rules of a successor get the ids of those records, and each of its queues first waits until their ranges have no event for its webhook.
The controller's sums were rejected as the source, because they are a heartbeat late and lack a range that is failing over.

**Cost.** DeleteBucket makes one more request per range for a bucket with events. A record stays until a bucket of that name gets rules. Rules get 503 while over 100 predecessors have a backlog. Each new owner of a successor's range asks the predecessors' ranges once. It needs cluster version 3.

**Tests.** `BucketsOfOneNameDeliverInOrderAfterAFailover` and `test_recreated_bucket_delivers_its_events_after_those_of_its_predecessors`.
