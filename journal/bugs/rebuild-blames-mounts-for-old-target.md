# With a target of version 0.2.0, a rebuild fails late and blames unmounted drives

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After 157 s, `rebuild` said "target=t2 has not yet mounted its drives: no handler for RPC method_id=113".

**Cause.** `survey_drives` treated every error of `kDescribeDrives` as temporary. A target that is mounting or [registering](rebuild-calls-restarting-target-old.md) answers `kUnavailable`; only an earlier version answers `kNotImplemented`.

**Fix.** That answer ends the command, which names the target and the version. With a real 0.2.0 target it took 1 s. The runbook lists the refusal.

**Test.** `OldTargetRebuildTest.RefusalNamesTheVersionAtOnce`.
