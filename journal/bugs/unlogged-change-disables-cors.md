# With two failure domains, a restarted gateway refused preflights

**Found by** an independent tester (a model) of [the fix](refused-bucket-change-stops-reads.md) that lets such a gateway serve.

**Symptom.** After a change of another bucket or of a key that could not be logged, preflights got 403 "no CORS configuration" until a signed request had loaded the bucket.

**Cause.** They use only the cache, whose refresh first logged every change.

**Fix.** The refresh fills the cache once etcd is known not to be older than the drives, and logs the changes afterwards.

**Test.** `test_unlogged_key_change_does_not_stop_restarted_gateways`.
