# After a change of term, responses did not name the owner

**Found by** an independent tester (a model) of the controller's fixes.

**Symptom.** After a restart of the active controller, `x-zonestore-owner` was absent and `locate` showed no owner, until the range moved.

**Cause.** A term loaded the roots, and published their routes, before the nodes' records.

**Fix.** It loads the nodes first. No earlier controller can change either meanwhile.

**Test.** `MembershipTest.RoutesNameTheirOwnerInTheNextTerm`.
