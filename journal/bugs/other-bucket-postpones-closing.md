# Another bucket postponed the closing of idle trips

**Found by** an independent tester (a model).

**Symptom.** After a repartition, a trip with `--close-after 60s` was closed after 112 s. After a crash, one with `100s` was still open after 160 s if another bucket of its range had `1d`.

**Cause.** A new range intersected the writable times of all parents, also of those that close no trips and so track none. And the interval of an idle range's checkpoints followed its longest duration.

**Fix.** Such a parent is omitted, and the interval follows the shortest duration.

**Tests.** `ParentThatClosesNoTripsDiscardsNoTime` and `LongerTimeoutOfAnotherBucketDelaysNoCheckpoint`.
