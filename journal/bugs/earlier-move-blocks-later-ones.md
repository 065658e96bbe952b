# An unfinished move blocks later moves of a grown object

**Found by** an independent tester (a model) of the fixes to requests.

**Symptom.** An empty PUT, `aws s3 mv --dryrun`, and a closing append. Every later `aws s3 mv` copies the object and gets 400 for its DELETE. Nothing is lost, and `aws s3 rm` works.

**Cause.** A [move by HEAD alone](move-trusts-earlier-size.md) makes the HEAD of an empty object record its size, and the [first recorded size](move-loses-closing-append.md) stays.

**No rule for the DELETE can fix it.** A trace of the AWS CLI 2.34.24 shows that a dry run's HEAD equals that of a move, and that no header identifies a run. So these histories have the same requests:

1. A dry run's HEAD, an append, and a move's HEAD, GET and DELETE.
2. A move's HEAD of the empty object, an append, the HEAD and GET of a second move that is killed before it stores the file, and the first move's DELETE.

The DELETE of the second must fail, or the append is lost. Keeping the latest size was built first, and lost it. A timeout loses it if the first move pauses.
A later copy within the store proves no more than a download, because the first move's copy may overwrite it.

**Fix in 0.4.0.** The DELETE of the second history need not fail if it destroys nothing. It now succeeds and [keeps the trip](../recoverable-deletes.md).
0.4.0 still refused it if the trip could not be kept. Since 0.5.0 it is [always kept](../copy-records.md), once an upgrade from 0.3.0 is finalized.

**Test.** `test_s3_changed_objects.py::test_dry_run_does_not_block_a_later_move`.
