# The upgrade from 0.1.0 refused the last renamed failure domain

**Found by** an independent tester (a model) of upgrades.

**Symptom.** With the failure domains `Rack-A` and `rack-a` both renamed, the target that registered second exited at every start.

**Cause.** `has_ambiguous_domain` needed another current record with a colliding spelling, and the first rename removed it.

**Fix.** A renamed target's record keeps its previous spelling, which counts as a collision.

**Test.** `RegistrationTest.EverySpellingOfAFailureDomainCanBeRenamedOnce`, which also restarts the controller between the renames.
