# An unfinished move blocks later moves of a grown object (open)

**Found by** an independent tester (a model) of the fixes to requests.

**Symptom.** An empty PUT, `aws s3 mv --dryrun`, and a closing append. Every later `aws s3 mv` copies the object and gets 400 for its DELETE. Nothing is lost, and `aws s3 rm` works.

**Cause.** A [move by HEAD alone](move-trusts-earlier-size.md) makes the HEAD of an empty object record its size, and the [first recorded size](move-loses-closing-append.md) stays.

**Not fixed.** A DELETE does not say which move it belongs to, so it may be that of the move that read fewer bytes. The earlier version kept the latest size, and lost appends.

**Test.** `test_s3_changed_objects.py::test_dry_run_does_not_block_a_later_move`, an expected failure.
