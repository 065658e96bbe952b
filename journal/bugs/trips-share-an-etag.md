# Different trips had the same ETag, so `s3cmd sync` mixed up their bytes

**Found by** an independent tester (a model) of the S3 clients, without any fault. 0.1.0 and 0.2.0 have the bug.

**Symptom.** After `s3cmd sync` of 2,000 closed trips of equal size, about 365 copies had another vehicle's bytes. It exited with 0, and every GET was right.

**Cause.** The ETag of an appended object was its version and its size. A version is an LSN, and the halves of a split range continue from the same one. s3cmd transfers only one of the keys that share an ETag, and copies it to the others.

**Fix.** The S3 layer XORs 64 bits of a SHA-256 of the bucket and key into the version. Owners keep the earlier form, and the gateway passes both forms of a condition's ETag, which it must do anyway for multipart objects of one part.
So an ETag from 0.2.0 still matches, and a new gateway works with an old owner. `If-Range` at first lacked the earlier form, as another independent tester (a model) found.

| Rejected option | Reason |
| --- | --- |
| Add a hash of the key to new versions | Existing trips would still collide, a key's versions must increase across the upgrade, and the index stores versions as differences |
| Put the hash into the unused bits of the size | Too few bits for billions of trips |
| Compute the new form at the owner too | During an upgrade, old owners would answer conditional writes with 412 |

**Cost.** One short SHA-256 for each append and listed trip. Existing trips get another ETag, which a 0.2.0 gateway does not recognize. With one of three gateways upgraded, the example reader failed, and so did 9 of a backup's 25 objects.

**Tests.** `ObjectEtagTest.TripsOfEqualVersionAndSizeHaveDistinctEtags`. `ConditionsAcceptTheEtagOfVersion020` and `test_etag_of_a_trip_is_the_same_in_all_responses_and_conditions` cover what must not change.
`test_stored_cluster_is_readable_and_writable` now computes each stored trip's new ETag from the fixture's, and requires that the fixture's still satisfies `If-Match` and `If-Range`.
