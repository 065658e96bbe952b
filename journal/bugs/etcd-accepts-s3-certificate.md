# The S3 certificate gave write access to etcd

**Found by** an independent tester (a model) of access control.

**Symptom.** `etcdctl put` succeeded with the `s3.crt` of `cluster up --tls --cluster-tls`.

**Cause.** Every certificate got `clientAuth` under the one authority that etcd trusts.

**Fix.** The certificate named `s3` gets only `serverAuth`. Other names keep both, because operators may use them for nodes and etcd. A second
authority would have changed the file that clients trust. Certificates that exist keep their usage until their authority is replaced.

**Tests.** `test_only_the_cluster_certificate_is_accepted_by_etcd_and_check_config` in `tests/integration/test_access_control.py`.
