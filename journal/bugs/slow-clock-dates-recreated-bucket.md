# One gateway's slow clock let a late PUT enter a recreated bucket

**Found by** an independent tester (a model) of the core.

**Symptom.** A gateway whose clock was 60 s behind recreated a bucket. A PUT for the deleted bucket arrived 8 s late, and restored a deleted object.

**Cause.** The bucket's creation time stands in for its keys' marks, and came from the local clock alone.

**Fix.** It is the later of the local and the targets' time, and never precedes the removal of the predecessor.

**Test.** `BucketChangeTest.SlowClockDoesNotDateARecreatedBucket`.
