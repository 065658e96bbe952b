# A mistyped target name counts as a missing target in a rebuild (open)

**Found by** an independent tester (a model) of the [list of targets](../target-list.md).

**Symptom.** Three targets started once with wrong names, and reported `drive_foreign`. The names were corrected, but the wrong ones were not removed.
A later rebuild with every drive present was refused even with `--declare-lost`, in 3 of 3 runs and not in the one control run.

**Cause**, by reading. `has_mounted_drives` in `target_list_publisher.cc` excludes only waiting drives. So a target whose drives are all foreign enters the list on all drives, and each such name counts as a failure domain.

**Remedy.** If the refusal names only the mistyped targets, add `--ignore-missing-targets`. All 5 objects were intact after that, in one run with real processes.
Draining and removing the wrong names beforehand should prevent the refusal, but is unconfirmed: in one run, `remove` was still refused 1.5 s after each `drain`, and was not repeated.

**Suggested fix, not yet tried** for lack of time to test it. List only a target that has reported a healthy drive. Such a joining target must then not block removals as one that is down.

**Test.** `ExpansionKnownIssueTest.MistypedNamesCountAsMissingTargets`, an expected failure.
