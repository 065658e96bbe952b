# `s3:ListBucket` on an object's ARN allowed listings

**Found by** an independent reviewer (a model) of 0.4.0.

**Symptom.** A policy with `s3:GetObject` and `s3:ListBucket` on `arn:aws:s3:::trips/vehicle-1/*` could list that prefix. In IAM that action matches only a bucket's ARN, so a policy that was copied from AWS allowed more here.

**Cause.** `add_statement` granted all of a statement's actions for each resource.

**Fix.** Only a bucket's ARN grants listings. A policy that names the action without one gets 400 `MalformedPolicyDocument`, whose message gives the form with `s3:prefix`.

**Rejected.** Ignoring the action, as IAM does. The manual of 0.4.0 allowed the old form, and its users would get credentials that fail later, on the vehicle, without a reason.

**Cost.** Such a policy must be changed. Credentials that were already issued keep their actions.

**Test.** `SessionPolicyTest.OnlyABucketResourceAllowsListings`.
