# An empty last part could not be read

**Found by** a review (a model) of the code.

**Symptom.** GET with the `partNumber` of an empty last part got 416, so a download by parts failed.

**Cause.** The part became an empty byte range, which is unsatisfiable.

**Fix.** It gets 206 with no body, and no `Content-Range`, which cannot express an empty range.

**Test.** `test_empty_last_part_can_be_read`.
