# A rebuild restored only 1,000 revocations

**Found by** an independent tester (a model) of the guards.

**Symptom.** After 1,100 revocations and a rebuild, 100 revoked credentials read an object.

**Cause.** `SystemRecords::list_records` stopped at the first response without `next_key`. A range sets that only where it ends, not for
a full page. The records of added keys' secrets sort after the revocations, so they were not restored either.

**Fix.** After a full page, the listing continues behind its last key. S3's listing, the only other caller, already did. The commands
now wait for as long as a gateway reports that the copy is in progress, because a large one outlasts their timeout.

**Test.** `test_many_revocations_survive_loss_of_etcd` in `tests/integration/test_revocations.py`.
