# After two drives returned with old contents, 507 outlasted the shortage

**Found by** an independent tester (a model). It also occurs in 0.3.0.

**Symptom.** Ten targets of 160 zones of 1 MiB are 85% full, under `bench fleet` at 300 appends/s. Two of them restart with disks that are 4 s old, and are erased after 7 s.
With every node up, writes then get 507 intermittently, at a live fraction of 0.80 to 0.89, and some wait 10 to 15 s. That ends after 17 to 40 s, but once lasted for the remaining
two minutes of a run. The status reports only `capacity_missing`. No data was lost. [The check](../independent-check-0.4.0.md#the-main-job-under-faults) has each run.

**Cause.** There are two. While the two drives are out of service, a fifth of the capacity is missing, and the first 507s are right.

Those then sustained themselves. For 5 s after any 507, a cluster with under 2% of garbage counted as full whenever its headroom was low, and a write was refused at once if there was none.
So small a cluster has 0.4 to 1.3% of garbage at 85% while GC keeps up, and runs out of headroom for moments. Each of those caused a 507, which renewed the 5 s.

The first guess was the empty drives' free zones, as with [two slow targets](slow-targets-cause-507.md). The second was [shared victims](shared-victims-stop-gc.md). Neither was involved.

**Fix.** Below 90% fill, an earlier 507 shortens a write's wait only if its thread has admitted no write for a second.

These simulated runs replace random objects of 31,000 bytes, and precede the [readmission of stale drives](../stale-drive-readmission.md). Each figure is one run, with the rule's first version, which ignored the other threads' 507s below 90%.

| Payloads' share of the capacity; writes per second | 507s in the 32 s after repair ended: before | After | Longest wait after |
| --- | --- | --- | --- |
| 79%; 200 | 327 | 0 | 1.1 s |
| 80%; 200 | 780 | 0 | 2.6 s |
| 81%; 100 | 162 | 0 | 0.7 s |

With the readmission and the final rule, the first row had 296 such 507s before and none after. Both runs had 571 in the first 5 s after the fault.
The tester's script with real processes was not repeated.

**Test.** `WriteThrottleTest.BelowTheFillCeilingAnAdmissionEndsEarlyRefusals`.
