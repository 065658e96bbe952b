# A part from another object disabled the check of a self-copy

**Found by** an independent tester (a model) of the fixes to requests. No release had it.

**Symptom.** An upload copied a trip's earlier size as part 1, and another object as part 2. Complete answered 200, and discarded an append.

**Cause.** [A fix for moves](move-trusts-earlier-size.md) set `includes_source_end` for every source. The check of self-copies still took it for the end of the key's own object.

**Fix.** Only self-copied parts count. It has no cost.

**Test.** `test_s3_self_copy.py::test_part_from_another_object_does_not_hide_an_append`.
