# A gateway that could not check for revocations closed the live trips that it refused

**Found by** an independent tester (a model). No release has the bug: it arose from two fixes that were made side by side.

**Symptom.** With etcd, the controller and the other gateway down for 28 s and `--close-after 12s`, a vehicle got 503, and then 409 for good.

**Cause.** A gateway without a recent check now refuses every request before it reaches a range. The idle time stopped only for keys that were not loaded or were disabled.

**Fix.** `KeyCache::accepts_all_keys` uses the predicate by which requests are refused.

**Test.** `GatewayWithoutARecentCheckDoesNotClaimToAcceptKeys`.
