# The wait for a client's close starved conditional writers (partly open)

**Found by** an independent tester (a model) of the [fix that added the wait](busy-proxy-skips-close-wait.md#a-clients-clock-that-is-ahead). No release had the bug.

**Symptom.** Four clients updated one key by GET and PUT with `If-Match`, through HAProxy. In 30 s they had 0, 99, 0 and 0 successes, instead of about 2,500 each.

**Cause.** Each PUT took effect 0.3 s after its arrival. The writer that had just succeeded sent the next valid condition while the others were still waiting, so it won again.

**Fix.** If a PUT, completion or DELETE names an ETag, the date of the key's version no longer makes it wait, because it can replace only the bytes that its client has seen.
It still waits after a recent deletion, or a change of tags or the hold, of its key or of one that shares the slot. In a range with tens of thousands of those in 15 minutes, contending writers are thus served unevenly.

| Rejected option | Reason |
| --- | --- |
| Undo the wait | An unconditional request would again replace other bytes |
| Remember each replaced ETag in the slots | 18 replacements per second fill them, and then every request waits again |
| Hold the key's lock during the wait | It delays appends, and limits a key to 3.3 writes per second |

**What remains.** If the client's clock hides the delay, and later PUTs restore the named bytes, the abandoned request replaces them, as in 0.2.0.

**Tests.** `test_mutations_that_name_an_etag_do_not_wait_for_the_close`. `test_put_that_names_a_repeated_etag_waits_for_its_close` is the expected failure.
