# A lifecycle rule from an etcd snapshot deleted objects before the halt

**Found** as a lead by an independent tester (a model) of the cluster's identity, and shown in the simulator.

**How it showed.** A rule was deleted, an object was written, and etcd was restored from a snapshot that had the rule and current roots.
The rule deleted the object, and the rebuild kept that deletion.

**Cause.** Only bucket requests and the periodic refresh compared etcd's buckets with the version that the first range has logged.
The lifecycle worker read etcd directly, so safety depended on which of two timers came first, and on that range being available.

**Fix.** The worker waits for that comparison before it acts on a revision of a bucket for the first time, and before it aborts the uploads of a missing bucket.

**Rejected.** A comparison for each scan step would send every range's steps to the first range.

**Cost.** After a gateway's start or a change of any bucket, expiry waits for the first range. It was not timed.

**Test.** `RestoredRuleTest.ExpiresNothing`. Its first version passed without the fix, because the refresh at a gateway's start halted the cluster.
It now lets that refresh fail, and postpones the next.
