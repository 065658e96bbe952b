# A target that a rebuild had named could not be declared lost by that name

**Found by** an independent tester (a model) of the rebuild.

**How it showed.** The refusal named `target-1`. After a rebuild with `--declare-lost`, `declare-lost target-1` found no such node.

**Cause.** The rebuild registers a missing target as `unknown-ID`, and the controller compared the names.

**Fix.** A name determines its id, so administrative commands accept the real name for such a record.

**Test.** `ExpansionTest.TargetThatARebuildLackedIsDeclaredLostByName`.
