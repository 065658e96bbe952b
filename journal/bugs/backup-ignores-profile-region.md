# The backup ignored its profile's region

**Found by** an independent tester (a model) of the S3 clients, by reading `bucket_backup.py`.

**Symptom.** With the `AWS_DEFAULT_REGION` that `cluster up` prints, requests to the other store were signed for `us-east-1`, although its profile named another region.

**Cause.** In boto3, that variable overrides even an explicitly selected profile, as `AWS_CA_BUNDLE` does.

**Fix.** With `--backup-profile`, the program removes the region's variables too, once it has created ZoneStore's client.

**Test.** `test_backup_store_gets_the_region_of_its_profile`.
