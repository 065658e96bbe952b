# Append-only credentials recreated a trip that had only been closed

**Found by** an independent tester (a model) of the S3 clients.

**Symptom.** A recording was uploaded by PUT, closed by an empty append and deleted. The example uploader recreated it at once, in 2 of 2 trials, instead of getting 403.

**Cause.** Closing alone keeps the ETag, and so leaves `is_appended` unset. The deletion then left no tombstone.

**Fix.** A closed object counts as a trip.

**Test.** `MutationPlanTest.UploadThatWasOnlyClosedLeavesATombstone`.
