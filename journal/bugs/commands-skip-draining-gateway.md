# Commands failed with "no gateway is up" while a draining gateway served everything

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** One of two gateways was drained, and the other crashed. The drained one took all ranges and served S3, but `deleted restore` and `bucket set` failed after 15 s, and no change of a key reached the drives.

**Cause.** `call_any_gateway` selected only the state `up`.

**Fix.** It also selects `draining` and `drained`, which the status gives only to a gateway that is running and reachable.

**Test.** `test_revocation_is_recorded_through_a_draining_gateway`.
