# A rebuild of etcd closed every live trip

**Found by** an independent tester (a model).

**Symptom.** Between the start of the gateways and `key enable`, appends got 403, and the time counted toward `--close-after`. The status named no problem.

**Cause.** The authentication refuses those appends before they reach their range.

**Fix.** No time counts while the owner's gateway has not loaded the keys, or knows one that is neither enabled nor removed. The status lists those as `keys_disabled`.
Pausing only until the first `key enable` would miss a key that the operator forgets. Passing the refusals on to the owners would let unauthenticated requests keep trips open.

**Cost.** A key that stays disabled on purpose stops all closings until `key remove`.

**Limit.** A key that is only in another gateway's configuration file is unknown to the owner, although the status shows it.

**Test.** `test_no_trip_is_idle_while_a_rebuild_has_left_a_key_disabled`.
