# A webhook could be removed while a configuration named it

**Found by** an independent tester (a model).

**Symptom.** `webhook remove` and a concurrent PutBucketNotificationConfiguration both succeeded. The bucket's events then reached nobody.

**Cause.** The webhooks are on the drives and the buckets in etcd. Each operation read one store, and then wrote the other.

**Fix.** Each first invalidates the other's compare-and-swap. A configuration reads a fence in etcd, raises the list's version, and commits only under that fence. A removal reads the list's version, raises the fence, reads the buckets, and commits only under that version.
A mark on the webhook was rejected: an interrupted command would leave it behind, and the loser would have to undo a committed configuration.

**Cost.** Storing rules rewrites the list of webhooks, and gets 503 during a removal. A gateway of 0.4.0 does neither, so the race remains until all are upgraded.

**Test.** `WebhookIsNotBothRemovedAndConfigured`.
