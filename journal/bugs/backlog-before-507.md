# After two targets were destroyed, writes waited over 10 s for their 507

**Found by** the simulator: `LostCapacityTest` failed with a wait of 11.06 s after an unrelated change. Without that change, two of nine runs with
other seeds failed its check that no 503 follows the 507s.

**Symptom.** Three copies of the data need 103% of the ten other targets. They are nearly full before the restart grace period has ended, and until then
no write gets 507. The backlog grows for that long, so whatever slows GC or uses zones lengthens the longest wait.

| Cause | Fix | Test |
| --- | --- | --- |
| Five seconds after the loss, the balancer repartitioned ranges of a thread that was not busy. The backlog then began at 10 s instead of about 20 s | If three copies exceed 90%, only a busy thread is repartitioned, as during a backlog. The failing history went from 12.9 s to 7.5 s | `BalancerTest.RepartitionsAboveTheFillCeilingOnlyForABusyThread` |
| [GC was slowest at the floors](long-waits-at-high-fill.md) | More evacuations if they are small | `FewRangesHighFillTest` |
| A thread's share of the free zones stopped growing at an age of 3.5 s, so the thread with the oldest writes had no advantage | It grows until 10 s | `WriteThrottleTest.RateGrowsWithTheAgeOfALongBacklog` |
| The garbage fluctuates between 0.5% and 1.1%, and the cluster counted as full only below 1%. So 503s appeared among the 507s | A cluster that answers 507 stays full until it has 2%, or free zones | `WriteThrottleTest.FullClusterStaysFullWhileItsGarbageFluctuates` |

The longest waits with 1% more data than the test has, for seeds 1 to 4. The gain of the last row is within their spread.

| | Seconds |
| --- | --- |
| Before | 7.3, 9.3, 9.6, 9.6 |
| Without the third fix | 6.3, 9.9, 7.1, 9.1 |
| All four | 8.4, 6.1, 7.9, 8.5 |

**Wrong guess:** that the longest wait was a 3 MiB PUT that restarted after each timeout. Small writes waited longer.

**Rejected:** 507 during the grace period. It would bound the wait, but no SDK retries it, and the target may return.
So a load that the remaining targets cannot hold still gets 503 until that period ends.

**Cost.** Above 90%, an uneven load stays uneven until a thread is busy. After deletes, 507 may last until 2% of the capacity is garbage.
