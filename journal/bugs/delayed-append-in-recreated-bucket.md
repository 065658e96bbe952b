# A deleted trip's delayed appends executed in a recreated bucket

**Found by** an independent tester (a model) of the fixes to buckets.

**Symptom.** A relay delayed two appends and withheld their closes. After the trip's deletion, and the bucket's deletion and creation, both got 200: the first recreated its trip, and the other extended the key's next trip.

**Cause.** The [signing time of the trip's latest append](delayed-first-append.md) is in its tombstone, under the old bucket's id. Only append-only credentials [looked there](recreated-bucket-forgets-trips.md), and only for the time of the deletion.

**Fix.** For a day after a recreation, every first append looks up those tombstones, and passes their stamp to the key's owner. The new trip then stores its own signing time, as in one bucket.
Another independent tester (a model) found that the stamp was not widened with its age, so an append of the same second with other bytes passed. It now is.

**Rejected.** Refusing every append that was signed before the bucket's deletion needs no lookup, but compares two clocks. It would refuse a vehicle whose clock is behind for that long.

**Cost.** For that day, each first append needs the cluster's first range, and one read for each predecessor.

**After a PUT.** In 0.3.0, if a PUT, copy or multipart upload began the key's next object, and its size equalled a delayed append's offset, that append extended it. The same lookup would have put
the first range into every upload for a day. But the rejected option needs none, and costs a slow clock only one retry, which lowers the object's `min_signed_s`. So since 0.4.0 the gateway sends the creation time of a bucket
that has a predecessor, and an append to an uploaded object is refused once if it was signed earlier. Other mutations take that time as their [key's mark](../key-marks.md).

**Tests.** `test_delayed_appends_do_not_execute_in_a_recreated_bucket` and `test_delayed_first_append_of_the_same_second_does_not_execute_in_a_recreated_bucket`. `test_delayed_append_does_not_extend_a_put_in_a_recreated_bucket` covers the PUT.
