# `bench fleet` exceeded `--fill` with large backlogs

**Found by** an independent tester (a model), whose runs with thousands of open trips reached 93% and got 507.

**Cause.** A reconnected vehicle sent its whole backlog before it deleted anything, so a group exceeded the live bytes by the sum of its backlogs. With
`--fill 0.8 --open-trips 2000 --backlog-share 0.5 --backlog-vehicles 200 --backlog-chunks 20` on 3 GiB of drives, the status showed 93.1%, and a write waited 7.4 s.

**Fix.** Each chunk of a backlog starts the deletes that it requires, and they do not queue behind reads. The same run reaches 81.8%, with a longest wait of 0.44 s.
The default groups have 4 MiB per thread, so the main job hardly changes.

**Test.** `RunnerTest.LargeBacklogsKeepLiveBytes`, which reached 120% of the live bytes before.
