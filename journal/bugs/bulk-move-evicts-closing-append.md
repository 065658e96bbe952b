# A recursive `aws s3 mv` evicted the closing append that it had kept

**Found by** an independent tester (a model) who reviewed 0.4.0. It was a regression: 0.3.0 refused the DELETE.

**Symptom.** An uploaded object got its closing append between its copy and its DELETE. The move exited with 0, and 3 s later the object could not be restored.

**Cause.** The DELETE skipped the check of the recorded size whenever it wrote a kept entry. That entry could be evicted, and the move's later DELETEs exceeded the budget.

**Fix.** Such a trip is [never evicted](../copy-records.md).

**Tests.** `test_append_after_the_copy_is_kept` and `test_appends_survive_failovers_and_a_full_cluster`.
