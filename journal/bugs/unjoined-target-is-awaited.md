# After a rebuild, all requests wait for a stopped target that never joined (open)

**Found by** an independent tester (a model) of the [list of targets](../target-list.md).

**Symptom.** Two of five targets and etcd were lost. A replacement ran briefly against the restored snapshot, and was stopped before it joined.
The rebuild succeeded, but all requests then waited for the replacement, in 2 of 2 runs and not in the one control run.

**Cause**, by reading. The rebuild [ignores the replacement](refused-rebuild-lists-spare-target.md), but keeps its registration.
`collect_zone_evidence` asks every target in the gateway's view, listed or not, so three failure domains do not answer.

**Remedy.** Start the replacement, as step 5 of the runbook does, or run `zonestore declare-lost` for it. The status names both. All 5 objects were intact after `declare-lost`, in one further run with real processes.

**Suggested fix, not yet tried** for lack of time to test it. Let the rebuild delete the registration of a target that it omits.

**Test.** `SpareTargetKnownIssueTest.RangesAwaitItAfterARebuildWithoutIt`, an expected failure that also checks `declare-lost`.
