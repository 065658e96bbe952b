# Open or aborted multipart uploads blocked every DELETE on a full cluster

**Found by** an independent tester (a model) of the ranges, with 12,000 uploads of 2,000 bytes of metadata: about 220 aborts succeeded, and then no
abort and no DELETE. A tester of the operator's tools showed that open uploads suffice.

**Cause.** A merge step may take one zone, so it ends its table at two thirds of one. Only the content section counted toward that size,
so a table took all the uploads of its interval, here 24 MB, and never fitted in the reserve. Mutations wait for that merge. They also started to wait too early: the
estimate of garbage divided the uploads' bytes among the other entries.

**Fix.** Both sections advance together, and the size of both ends the table. The estimate uses only the content section's bytes. The
stored format is the same, and an earlier oversized table is divided by its next merge.

**Wrong guess.** The estimate was the first suspect. It explains frequent merges, but not one that never ends.

**Test.** `FullClusterTest.OpenAndAbortedUploadsDoNotBlockDeletes`. In the tester's case, 3,000 of 3,000 aborts and 1,869 of 1,869 DELETEs now succeed.
