# A late request that named the generation undid an append or a hold

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** A DELETE, a PUT or a hold's OFF named the generation, and arrived after a later append or hold, with its client's close still further behind. It executed in 9 of 9 cases, although the manual promised that naming the generation excludes that.

**Cause.** The generation changed only when the key was created, replaced, deleted or restored.

**Fix.** Its [low half](../generations.md#objects) now changes with every mutation. Only appends ignore that half.

**Tests.** `test_only_appends_may_name_a_generation_from_before_a_change` and `test_generation_does_not_return_with_an_earlier_hold`.
Two older tests asserted the unchanged value, and now assert the changed one.

**A second tester** (a model) found two gaps in that fix. A late append that set the hold restored one that had been lifted, so such an append now compares both halves if the tags or the hold were ever set
(`test_append_sets_no_hold_that_was_lifted_since_its_generation`). And the generation of an append or of tags did not count as a proof, so a request that named it waited or was refused (`GenerationOfAnAppendOrOfTagsIsAProof`).
In 803 generations across expirations, clock steps and crashes, and in three upgrades under load, that tester saw none return under a new owner.
