# `key enable` gave a configured or unknown key a derived secret

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a rebuild and `key enable`, the operator replaced the configured key and the cluster secret, without `key remove`. The old id still worked with a
secret that was derived from the old cluster secret.

**Cause.** The command wrote the same etcd value as version 0.1.0's `key add`, whose secret is derived.

**First fix (0.3.0).** It writes another value for a key that is in a configuration and has no stored secret. That value enables only the secret in a gateway's configuration.
Any other id might have been added by 0.1.0, so it still got the derived secret and a warning. That included a mistyped id, the key of a stopped gateway's file,
and a key that was enabled before its file was installed.

**Fix (0.4.0).** The registry refuses an id that is neither configured nor stored. `--derive-secret` states that `key add` created it, which is needed only if etcd was lost
before the key reached the drives: under 0.1.0, or after `key add` had warned. The check is in `KeyRegistry::enable_key`, the only writer of that value besides `add_key`.

**Rejected.** Accepting the ids that have the form of `key add`'s: `cluster up` generates configured keys of the same form, and most typing errors keep it.

**Keys that were enabled earlier.** They cannot be distinguished from keys of 0.1.0, so they stay valid. `key list` shows them, and `key remove` ends them.
Both have the same value in etcd, and a gateway of 0.3.0 or later stores a ciphertext for both, so no record tells them apart. Disabling or flagging them would hit every key that `key add` has created under 0.1.0.
Their secret is known only to holders of the cluster secret of that time, who can derive those keys' secrets too.

**Tests.** `RevocationTest.EnabledKeyEndsWithItsRemovalFromTheConfiguration`, `UnknownKeyGetsADerivedSecretOnlyOnRequest` and `test_unknown_key_is_enabled_only_with_the_option`.
