# The restore advised deleting a newer object

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** For an object that a shorter one had replaced since the backup, it failed with "delete it, and restore it again", which loses that PUT.

**Cause.** The guard against an interrupted restore applied to every shorter object.

**Fix.** As in a backup, it applies only to an open object whose size is a multiple of 5 GiB, and the advice is conditional.

**Test.** `test_restore_skips_a_newer_and_shorter_object`.
