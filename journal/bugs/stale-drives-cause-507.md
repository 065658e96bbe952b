# After two drives return with old contents, writes get 507 below 85% full (open)

**Found by** an independent tester (a model). It also occurs in 0.3.0.

**Symptom.** Ten targets of 160 zones of 1 MiB are 85% full, under `bench fleet` at 300 appends/s. Two of them restart with disks that are 4 s old, and are erased after 7 s.
With every node up, writes then get 507 intermittently, at a live fraction of 0.80 to 0.89, and some wait 10 to 15 s. That ends after 17 to 40 s, but once lasted for the remaining
two minutes of a run. The status reports only `capacity_missing`. No data was lost. [The check](../independent-check-0.4.0.md#the-main-job-under-faults) has each run.

**Cause.** Not found. The erased drives are empty while the other eight targets are full, so this resembles [two slow targets](slow-targets-cause-507.md), whose fix did not end it.
That fix's condition of 90% fill guards only `lacks_capacity()`, so `is_cluster_full()` is the first suspect. [Few zones](few-zones-refuse-writes.md) may contribute.

**Test.** None yet.
