# Two stale drives stayed unused for a minute while writes got 507

**Found by** an independent tester (a model) of the core.

**Symptom.** Two of six drives returned with old contents at 84% fill. In two of six runs, writes waited 65 and 96 s.

**Cause.** Repair ran out of zones while some segments had one copy. The erasure then awaited 60 s without progress, although the other drives could never hold the data.

**Fix.** In that case it does not await the timeout. It still requires that a scrub has read every record of another copy.
Six more runs waited at most 4.2 s.

**Cost.** GC has less time to free zones for second copies before the stale ones are erased.

**Test.** `MembershipTest.ReleasesStaleDriveAtOnceWithOneCopyOnlyIfTheOthersCannotHoldTheData`.
