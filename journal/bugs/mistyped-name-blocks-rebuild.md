# A mistyped target name counts as a missing target in a rebuild

**Found by** an independent tester (a model) of the [list of targets](../target-list.md).

**Symptom.** Three targets started once with wrong names, and reported `drive_foreign`. The names were corrected, but the wrong ones were not removed.
A later rebuild with every drive present was refused even with `--declare-lost`, in 3 of 3 runs and not in the one control run.

**Cause**, by reading. The controller listed any target without waiting drives. So a target whose drives were all foreign entered the list on all drives, and each such name counted as a failure domain.

**Fix.** A target that reports only foreign and failed drives is not listed, and stays `joining`. [An unlisted target gets no replica](../target-list.md#which-targets-may-have-data), so a rebuild needs nothing from it.
It does not count as a down target, which would block every removal for as long as it runs. A stale drive suffices for listing, because only a target that is up may erase one.

**Rejected.** Reporting such a target as up or lost. The first makes safety depend on the placement, and the second gives the wrong remedy.
That [was a mistake](unlisted-target-is-not-repaired.md): the map now reports it as lost, and only the status does not.

**Cost.** A target that a rebuild omitted has foreign drives too, so the next rebuild knows it only if it runs or `--targets` counts it.

**Tests.** `ExpansionTest.MistypedNamesAreNotMissing`, and `MistypedNamesAreRemovable`, which also passed before the fix.
With real processes, one run each: the rebuild was refused before the fix, and needed no option after it.
