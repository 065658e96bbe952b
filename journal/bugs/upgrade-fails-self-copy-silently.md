# During an upgrade, a self-copy in parts got a false 412

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A gateway of 0.2.0 copied an object onto its key, whose owner ran 0.3.0. Complete got 412 "the object changed", although it had not.
`aws s3 cp` [takes that for a success](aws-cli-ignores-412.md), and exited with 0.

**Cause.** The [fix of self-copies](self-copy-undoes-mutations.md) compares each part's fingerprint of its source, and a part that 0.2.0 has copied or stored has none.

**Fix.** Such a part gets 400 `InvalidPart`, which both versions pass on and every client reports. Its message says to repeat the copy after the upgrade.

**Rejected.** Accepting the part, which loses concurrent appends as 0.2.0 did. A retryable status, because no retry of Complete can succeed.

**Test.** `MutationPlanTest.SelfCopiedPartWithoutAFingerprintIsInvalid`.
