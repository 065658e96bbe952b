# SIGHUP and check-config accepted an expired or wrongly signed certificate

**Found by** an independent tester (a model) of access control.

**Symptom.** After a mistaken renewal, `check-config` passed, and every new connection to the node failed verification.

**Cause.** Loading checked only that the files parse and that the key matches.

**Fix.** Both check the validity period, and verify the cluster certificate against `cluster_ca_file` as a server and as a client. A starting
node does not: it has no previous certificate to keep, and a clock that is wrong after a power loss must not stop it.

**Tests.** `TlsLimitsTest`, and `test_only_the_cluster_certificate_is_accepted_by_etcd_and_check_config` in `tests/integration/test_access_control.py`.
