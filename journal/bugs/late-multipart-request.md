# A late part, abort or completion undid a later part

**Found by** an independent tester (a model) of the core.

**Symptom.** A request that its signature showed to be 6 s late replaced or discarded an acknowledged part. A late completion left a truncated object.

**Cause.** Parts have no marks. The gateway only waited for the close, and not even that for a completion.

**Fix.** The owner applies its usual checks with the date of the latest part that the request would [replace or discard](../overtaken-requests.md#parts).

**A replaced test.** `test_late_part_does_not_replace_a_later_one` closed at once, and counted the gateway's wait. A close that is already visible now needs none. The test therefore withholds the close, which is stricter, and counts a presigned part's wait.

**Tests.** The cases `part-*`, `abort-*` and `complete-*` of `test_delayed_mutation_executes_only_if_it_undoes_nothing`.
