# A rebuild undid a change of bucket settings that a client had seen

**Found by** the project's own records, which listed it as an exception. An independent tester (a model) of the restore procedures
showed the loss: DeleteBucketLifecycle got 503, GetBucketLifecycle then showed no rule, and after a rebuild the rule deleted an object.

**Cause.** A change reaches etcd first and the bucket's first range second. Before an answer, a gateway confirmed only that *some*
definition of the bucket was logged.

**Fix.** `BucketManager::get_bucket` logs the version that it is about to show, unless the thread knows it to be logged. Object
requests still need only some definition, so they do not depend on the first range after a change.

The exception also named an unacknowledged DELETE of an object. That needed a record which recovery kept only in the root. Since 0.2.0,
recovery gives every record three replicas before it serves, and only a rebuild writes inline records, which it takes from the zones.
This half was settled by reading the code, not by a run.

**Cost.** After a change, each gateway thread's first read of the settings needs the bucket's first range.

**Test.** `BucketChangeTest.RebuildKeepsAnUnacknowledgedChangeThatAClientHasSeen`.
