# A new cluster's mistyped failure domain could not be corrected

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The third of three targets first started with the second one's `failure_domain`. With the correct one it demanded a drain and a removal, which were both refused.

**Cause.** Both need three failure domains.

**Fix.** The change is accepted while fewer than three domains are registered and no root names a segment, because nothing can have been placed.

**Test.** `MembershipTest.AcceptsChangeOfFailureDomainUntilThereAreThree`.
