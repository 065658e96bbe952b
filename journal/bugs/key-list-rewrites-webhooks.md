# `key list` rewrote the webhooks each time

**Found by** an independent tester (a model), by reading. The write could block the command on a full cluster, which was not reproduced.

**Cause.** The command stores the webhooks' secrets under the current cluster secrets, and did not check whether they already were.

**Fix.** The encryption is deterministic, so the gateway writes the record only if its bytes would change.

**Test.** `test_key_list_does_not_rewrite_encrypted_webhooks`.
