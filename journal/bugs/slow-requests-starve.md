# The check for overtaken requests starved slow clients

**Found by** an independent tester (a model), who attacked [that check](../overtaken-requests.md). No release has these bugs.

**Symptoms.**

- After a gateway whose clock was 4 minutes ahead had recreated a bucket, every append that took over 1 s got 503, in 8 of 8 attempts.
- Before the finalization, a slow presigned retry of an append that set a hold was refused in every attempt, and so were two of three slow presigned PUTs that began together.

**Cause.** The check took every mark for the start of a real request. A bucket's date in the future was copied into each key's mark, and a mark of cluster version 2 has only the time of the commit.
A signed request passed such a mark as a retry, but a presigned one has no signing time by which to recognize that.

**Fix.** Only an exact start that is not in the future refuses for good. Against any other mark a retry passes, and a presigned request only waits for its close, as in 0.4.0.
A new mark carries no future start forward, and a bucket's date is bounded by the targets' time.

**Tests.** `BucketThatIsDatedInTheFutureRefusesNoSlowWriter` and `SlowPresignedRequestOnlyWaitsUntilTheUpgradeIsFinalized`.
