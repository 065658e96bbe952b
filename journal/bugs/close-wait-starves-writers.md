# The wait for a client's close starved conditional writers

**Found by** an independent tester (a model) of the [fix that added the wait](busy-proxy-skips-close-wait.md#a-clients-clock-that-is-ahead). No release had the bug.

**Symptom.** Four clients updated one key by GET and PUT with `If-Match`, through HAProxy. In 30 s they had 0, 99, 0 and 0 successes, instead of about 2,500 each.

**Cause.** Each PUT took effect 0.3 s after its arrival. The writer that had just succeeded sent the next valid condition while the others were still waiting, so it won again.

**First attempt.** A request that named an ETag did not wait for the key's last write. That restored about 2,500 successes each, but another independent tester (a model) broke it twice.
An abandoned DELETE undid a later close or change of metadata, which keep the ETag. And one DELETE of the key brought the starvation back for 15 minutes. It was undone.

**Fix.** A request with `If-Match` or `If-None-Match` waits for a random time of 0.3 to 0.9 s.

| Random part | Successes of the four writers in 30 s, for each run |
| --- | --- |
| Up to 0.3 s | 47, 19, 2, 1; 14, 20, 16, 19 |
| Up to 0.6 s | 14, 16, 7, 18; 21, 16, 7, 12; 4, 17, 23, 11 |

| Rejected option | Reason |
| --- | --- |
| Undo the wait | An abandoned request would again replace later bytes |
| Remember each replaced ETag in the slots | 18 replacements per second fill them, and then every request waits again |
| Hold the key's lock during the wait | It delays appends |

**Cost.** Through a proxy, a contended key takes about two conditional writes per second instead of 300, and one of four writers can lose for 18 s, so the tester's script, which allows 10 s, still failed in two of three runs.
Each attempt gets its 412 within a second. A direct, busy connection does not wait.

**Test.** `test_wait_for_the_close_does_not_starve_conditional_writers`.

**Since 0.4.0** the [key's mark](../key-marks.md) says whether the last change assigned the ETag, and the index has the key's former ones. Both breaks of the first attempt then wait, and other conditional writes do not:
four writers make over 300 updates per second. The tests are `test_mutations_that_cannot_be_late_do_not_wait_behind_a_proxy` and `test_only_a_fresh_etag_is_a_proof_after_a_failover`.
