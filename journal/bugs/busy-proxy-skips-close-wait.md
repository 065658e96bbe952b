# Behind a busy proxy, a delayed PUT or DELETE undid a later write

**Found by** an independent tester (a model) of the core.

**Symptom.** One client's packets were dropped for 2 s, so it timed out and closed. TCP then delivered its request, and the close just after it. Behind either documented proxy with other traffic, the request undid a later, acknowledged PUT in 20 of 20 cases. Without a proxy that happened in 9 of 12 cases if the connection's previous request had been slow too.

**Cause.** The gateway [waits 0.3 s for the close](late-mutation-behind-its-close.md) of a mutation whose signing time is old, and had two exemptions. It skipped the wait if the connection had not been idle, which says nothing on a connection that a proxy shares among clients. It also skipped it if the previous request had been equally old, which it took for a wrong clock.

**Fix.** A request with `X-Forwarded-For` gets no exemption for a busy connection. No earlier request excuses an age. Using the lowest age on the connection was considered, and not built: it fails if the first request is the slow one. Turning off the proxies' connection reuse was not built either, because it costs a handshake per request. With the fix, the tester's scripts undo 0 of 38 PUTs.

**Cost.** A mutation that is presigned, or whose client's or gateway's clock is wrong, now waits 0.3 s whenever it comes through a proxy or on a connection that was idle for 0.5 s.

**Test.** `test_delayed_mutation_is_refused_after_any_earlier_request`.

## A client's clock that is ahead

A clock that is ahead by the delay, within 1.1 s, hid that delay, because the request is then identical to a timely one.

**Fix.** Signatures permit 15 minutes of skew, so such a request can undo only a change of the last 15 minutes. Unless its connection is direct and busy, the gateway marks a mutation whose close it has not awaited.
The owner refuses a marked PUT, copy, completion, DELETE, or change of tags or the hold, if the key changed that recently. The gateway then waits 0.3 s, checks the connection, and sends it again.
The index dates writes and the deletions of trips. The owner keeps the times of other deletions, and of changes of tags and holds, in 16,384 slots by a hash of the key.

| Rejected option | Reason |
| --- | --- |
| Wait in every PUT and DELETE | It also delays every upload to a new key, and every deletion of an old object |
| Wait at the owner | It would hold the key's lock, and so delay appends |
| Exempt requests with `If-Match` | A later write can have the same ETag. It was [tried and undone](close-wait-starves-writers.md) |
| A tombstone for every deleted key | Tombstones already [keep a full cluster full](tombstones-keep-cluster-full.md) |
| A new owner assumes that every key has just changed | All PUTs through a proxy would wait for 15 minutes after each failover, move or split |

**Cost.** Through a proxy, or on a new or idle connection, those requests take 0.3 s longer, and the last piece of the body is forwarded twice. So do those of a key that shares a slot, which after tens of thousands of deletions in one range is nearly every key.
A DeleteObjects waits once. The slots take 128 KiB for each range. These are the medians of three alternating runs on a loaded machine, with four clients that PUT 4 KiB to Zipf-distributed keys through HAProxy and verify each by a GET:

| PUT, ms | Before | After |
| --- | --- | --- |
| 124 of a new key | 4.5, 3.9, 4.0 | 2.2, 2.6, 2.2 |
| 36 overwrites | 5.1, 3.4, 4.7 | 303.1, 303.5, 302.8 |

**A new owner** started with empty slots. If that happened during the hidden delay, the request could still recreate a deleted object that was no trip, or undo a change of tags or the hold.
In 0.4.0 a [mark in the log and the index](../key-marks.md) replaces the slots, and most of these waits.

**Tests.** `test_delay_that_a_fast_client_clock_hides_causes_a_wait_for_the_close` used to demand the wait for a DELETE of a missing key, which undoes nothing. It now demands it after a change, and also the refusal after a close.
`test_appends_and_new_keys_do_not_wait_for_the_close` limits the cost. `test_put_waits_for_its_close_after_a_deletion_at_an_earlier_owner` and the simulator's `KeyMarkTest` cover failovers, splits and rebuilds.

## Buckets and first appends

**Found by** an independent tester (a model) of that fix. With the same fast clock, a delayed PutBucketLifecycle restored a deleted rule, a DeleteBucket removed the bucket's empty successor, and a first append recreated a key that a PUT and a DELETE had since used.

**Cause.** Changes of buckets go to etcd, not to an owner, and the owner's check excluded all appends.

**Fix.** A marked change of a bucket always waits. An append that creates its key waits like a PUT.

**Wrong guess.** A key with a trip's tombstone was at first left to the [replay guard](delayed-first-append.md). Another independent tester (a model) showed that a fast clock's signing time passes it.

**Cost.** 0.3 s for those requests. Later appends never wait.

**Tests.** `test_change_of_a_bucket_waits_for_its_close`, `test_first_append_waits_for_its_close_after_the_deletion_of_a_trip`, and one more case of `test_delay_that_a_fast_client_clock_hides_causes_a_wait_for_the_close`.
