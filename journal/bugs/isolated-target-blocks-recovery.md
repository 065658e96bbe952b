# A target that could not reach other targets blocked a failover

**Found by** an independent tester (a model) of the core.

**Symptom.** One of five targets was partitioned from the other targets only. After an owner and a target of its log were killed, the range took no write for the 40 s of the run, in 3 of 3 runs.

**Cause.** Recovery has three targets copy the log's last records from their peers. That target failed to, but it answered the gateway's probes, so placement chose it again.

**Fix.** A recovery avoids the destinations of its failed rewrites, as the log's writer does. The tester's 20 rounds then waited at most 1.4 s. Repair draws each destination at random, so it needs no change.

**Wrong guess.** The tester's fault seemed easy to script, but with one isolated target the simulated placement always moved on by itself. The scenario therefore isolates three of seven.
With the default `stall_timeout`, 4 of its 80 runs on other seeds took 11 to 15 s even with the fix, probably because a new owner starts without the list. That is four failed targets, so the scenario keeps the owner.

**On a full cluster,** another independent tester (a model) still saw the stall in 3 of 60 rounds, because placement excludes a target that would lend a zone before an avoided one.
Since the [controller excludes such a target](partitioned-target-stops-gc.md), 120 rounds of that script passed, so the order was left as it is.

**Test.** `IsolatedTargetTest.RecoveryRewritesTheTailOnOtherTargets`: 16.2 s without the fix, and 3.5 s with it.
