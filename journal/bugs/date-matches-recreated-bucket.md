# A date matched the object of a recreated bucket

**Found by** reading the code during [the fix of dates](date-hides-change.md), and reproduced on real processes.

**Symptom.** A key was written, deleted with its bucket, and written again in a new bucket of that name. `If-Modified-Since` with the first object's date got 304 in 4 of 5 trials.

**Cause.** The tombstone that remembers a key's last second belongs to the old bucket's id.

**Fix.** A removal stores its time in etcd, under one of 256 keys that the name's hash selects. A creation waits until that second has passed.

| Rejected option | Reason |
| --- | --- |
| Flag each object from its bucket's first second | A new bucket's first objects would never answer 304 |
| Wait in DeleteBucket, or keep one time for all names | Delays every deletion, or every creation that follows one |

**Cost.** Recreating a bucket directly after its deletion takes up to 1 s longer. The wait is limited to that, so it does not cover a date from a clock that was ahead.

**Test.** `test_date_sees_the_object_of_a_recreated_bucket`.
