# SIGHUP and check-config accepted a certificate without the node's own address

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `certificate create` was repeated with only a new machine's address, nodes reloaded the result, and no new connection to them succeeded.

**Cause.** Nothing compared the cluster certificate with the advertised host, and the command dropped the previous hosts.

**Fix.** Both do now. `check-config` skips a role whose address is the default, because the file may not be meant for it. The S3 certificate is
not compared, since clients may use any name. That check alone still left a node unreachable once it restarted with the new
files, so `certificate create` also keeps the hosts of the certificate that it replaces.

**Tests.** `TlsLimitsTest.ReloadRefusesACertificateWithoutTheAdvertisedHost`, and
`test_only_the_cluster_certificate_is_accepted_by_etcd_and_check_config` in `tests/integration/test_access_control.py`.
