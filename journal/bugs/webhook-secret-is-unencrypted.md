# The drives held the webhooks' secrets unencrypted

**Found by** the developers. The manual of 0.4.0 stated it.

**Symptom.** Whoever read a discarded drive could sign events for a receiver, whereas the secrets of access keys were encrypted.

**Fix.** From cluster version 3, a secret is stored like that of an access key: wrapped under the cluster secret, and under the previous one while that is set. Every change of the webhooks encrypts all of them.
So does `key list`, which was already the step that moves the keys to a new cluster secret. It warns unless its own secret decrypts each, since the gateway that answered may not have been restarted.

A gateway that cannot decrypt a secret keeps the events, and the status names the remedy.

**Cost.** The limit of 32 KiB counts two ciphertexts per webhook, so that a change of the cluster secret always fits. That is about 120 bytes more for each. A larger list of 0.4.0 stays unencrypted until webhooks are removed, and `key list` says so.

**What remains.** A secret that 0.4.0 has stored stays in its old zone until that is reset, so only replacing it protects it at once.

**Test.** `test_webhook_secret_is_encrypted_and_outlives_the_cluster_secret`.
