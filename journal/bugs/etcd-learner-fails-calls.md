# With etcd 3.6, a learner failed calls

**Found** by an independent reviewer (a model) of version 0.3.0, in etcd's source. etcd 3.6 was not run.

**Symptom.** During the replacement of a member, a call that selected the learner would fail instead of trying another member.

**Cause.** Since 3.6 the learner's refusal is `FailedPrecondition`, which the JSON gateway sends as status 400. The client took that for an invalid request.
With earlier versions the status is 503, which it took for an unknown outcome, so a call that must not be repeated failed too.

**Fix.** The refusal is recognized by its text, and counts as not applied. The runbook also names `etcdutl`, because 3.6's `etcdctl` cannot restore a snapshot.

**Test.** `EtcdClientTest.SkipsALearner`, with mock members.
