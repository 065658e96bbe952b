# A new bucket lacked its location

**Found by** reading the code, and reproduced on real processes.

**Symptom.** GetBucketLocation reported `us-east-1` for a bucket that was being created with another `LocationConstraint`. By the code, an interrupted creation left it so, and its retry got 200.

**Cause.** CreateBucket stored the location in a second transaction, and only if its own first one had created the bucket.

**Fix.** The creating transaction includes the settings. Storing the location at each retry was rejected, because any repeated creation would then change it.

**Test.** `test_bucket_has_its_location_from_its_first_revision`.
