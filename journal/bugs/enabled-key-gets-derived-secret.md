# `key enable` gave a configured key a second secret

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a rebuild and `key enable`, the operator replaced the configured key and the cluster secret, without `key remove`. The old id still worked with a
secret that was derived from the old cluster secret.

**Cause.** The command wrote the same etcd value as version 0.1.0's `key add`, whose secret is derived.

**Fix.** It writes another value for a key that is in its configuration and has no stored secret. That value enables only the secret in a gateway's configuration.

**Not changed.** Any other id may be one that 0.1.0 added, so it gets the derived secret, a warning and a line in `key list`. `key remove` ends it, and also a key that an earlier version enabled.

**Test.** `RevocationTest.EnabledKeyEndsWithItsRemovalFromTheConfiguration`.
