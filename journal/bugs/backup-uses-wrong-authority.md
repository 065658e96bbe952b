# The backup verified the other store with ZoneStore's authority

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With the documented `AWS_CA_BUNDLE`, every key failed with `CERTIFICATE_VERIFY_FAILED`.

**Cause.** That variable applies to every client of a process, and overrides a profile's `ca_bundle`.

**Fix.** With `--backup-profile`, only ZoneStore's client sees it.

**Test.** `test_s3_backup.py::test_backup_store_may_have_another_authority`.
