# After a split, a summary of dropped events had another range's sequencer

**Found by** an independent tester (a model).

**Symptom.** The example consumer stored `Listed:Open` under a higher sequencer than a trip's later closing, and discarded one closing as a repetition.

**Cause.** Both halves kept the parent's whole summary, and a further drop gave it a sequence of one half's log.

**Fix.** A range clips an inherited summary to its own keys. `lastKey` is inclusive and a range's end is not, so it becomes the highest valid key below that end, which has 1,024 bytes.
The end itself is usually a stored key, for which the fault would have remained. Keeping inherited summaries apart, unclipped, would add one with each repartition.

**Also fixed.** The example consumer ignored keys that were missing from the listing, and now stores `Listed:Missing`. A summary could be the 1,001st record of a request.

**Tests.** `SummaryCoversOnlyTheKeysOfItsRange`, `PrecedingKeyTest`, `SummaryIsOneOfTheRecordsOfAFullBatch` and `test_example_consumer_stores_each_event_once_and_lists_dropped_keys`.
