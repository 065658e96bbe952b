# A rolling upgrade refused changes of buckets

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** While gateways of 0.2.0 and 0.3.0 ran together, CreateBucket and larger settings got 501, and a change of lifecycle rules got 503 although it took effect.

**Cause.** The admission of definitions and the fence of expirations are new operations, which an owner of 0.2.0 refuses.

**Fix.** The gateway omits both steps for such an owner. Its ranges behave as in 0.2.0 until it is upgraded, so a replaced rule may apply there for 5 s more.

**Rejected.** A 503 would keep an operator from removing a harmful rule during an upgrade. Waiting out the 5 s would exceed the documented nginx's timeout.

**Test.** `BucketChangeTest.ChangeSucceedsWhileAnOwnerRunsThePreviousVersion`.
