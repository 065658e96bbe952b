# `key list` confirmed a change of the cluster secret without storing the keys

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** If no gateway had been restarted with the new secret, `key list` printed no warning, and added keys got 403 once the old secret was deleted.

**Cause.** A gateway encrypted the keys, under its own secrets, and the command accepted a ciphertext under either of its secrets.

**Fix.** The command encrypts the keys under its own secrets. The gateway only copies the result to the drives.

**Tests.** `test_key_list_stores_keys_under_a_secret_that_no_gateway_has_yet` in `tests/integration/test_access_control.py`.
