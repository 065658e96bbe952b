# Hundreds of lifecycle rules by tag caused continual failovers

**Found by** an independent tester (a model) of the S3 clients and limits.

**Symptom.** A bucket had 300 due rules that filter by tag, and 8,000 objects with 400 metadata entries that matched none. Each pass stalled the owner,
and the next owner repeated it. In 45 s there were 34 interruptions, and 84 of 1,258 appends got 503.

**Cause.** Every rule parsed the object's attributes again, so a step of 128 objects took 38,400 parses. The header `x-amz-expiration` had the same cost per request.

**Fix.** `LifecycleRuleMatcher` parses them once per object. The tester's script then had no interruption, and none of 3,512 appends failed.
A step's remaining comparisons are bounded by the size limit of the rules, so it needs no further bound.

**Test.** `LifecycleRulesTest.MetadataDoesNotMultiplyTheCostOfRules`.
