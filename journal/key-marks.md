# A durable mark of each key's last change

## Problem

A client times out, closes its connection and continues, while the network or a proxy still holds its request. [Version 0.3.0](late-mutations.md) had one
defense: wait 0.3 s for the close. Three places decided when to wait: the HTTP reader after a slow body, the S3 service for an unusual signing time,
and the owner for a key that had changed within 15 minutes, which it knew from dates and from 16,384 slots in memory.

- It failed if a relay [withheld the close](bugs/late-mutation-behind-its-close.md), and after a [change of the owner](bugs/busy-proxy-skips-close-wait.md).
- It cost too much. Through HAProxy every overwrite took 303 ms, and so did every append of a vehicle with a wrong clock. A contended key took
  [two conditional writes per second](bugs/close-wait-starves-writers.md), and [ffmpeg's uploads](bugs/ffmpeg-upload-is-discarded.md) were discarded.

No design removes the wait for free. A request that is presigned, or whose delay its client's clock hides, has the bytes and the arrival time of a timely
one until its close arrives. A gateway must delay both or execute both.

## Options

A reviewer (a model) traced five clients, and prototyped the mark without the wait.

| Option | Result |
| --- | --- |
| Deduplicate by the SDK's invocation id | The AWS CLI and s5cmd send none, and rclone a new one for each attempt |
| Answer 307 to prove that the client lives | boto3, the AWS CLI and rclone's PUT fail |
| Refuse everything that was signed before the key's last change | It blocks a slow clock for up to 15 minutes, and an old presigned URL for good |
| Refuse such a request once, and never wait | Overwrites took 3 ms. But 175 of 1,350 enumerated histories undid a later mutation, and every presigned one. It remains as `close_wait_ms = 0` |
| A generation that the client names | Exact, but it needs a cooperating client. Built as an addition |
| Refuse once, and wait only if the request could undo something and nothing proves that it is recent | Chosen |

`LateRequestModelTest` enumerates those 1,350 histories (five clock offsets for each of two clients, and 54 timings) on the real planner, guard and index, with a
failover before the late request. None executes at once, so a trailing close stops all. 171 wait without being refused, and so execute if the close is withheld;
in 0.3.0 all did. Each of the 171 is under 2.5 s late, or has a clock that hides its delay. The combination was not modelled apart from this test.

## The design

[late_request_rule.h](../src/range/late_request_rule.h) has the rule, and [key_mark.h](../src/protocol/key_mark.h) the mark. The gateway sends only durations, so no two hosts' clocks are compared.

**Proofs** that a request followed the last change skip both the refusal and the wait:

| Proof | Why it has this form |
| --- | --- |
| It names the generation or ETag that the change assigned | Tags, a closing and appends keep one or both, and an MD5 can return. So the mark says what its change assigned |
| It came on the connection that made the change, with a higher request number | nginx keeps a client's connection after its own 504, so an earlier request of that connection can be late. HTTP/2 gets no id |
| A response on its direct connection followed the change | It reuses the owner's times of the keys' queues, which a failover resets. On a busy range their collisions defeat it |
| Its direct connection was idle for under 0.5 s | This is 0.3.0's exemption, and a bound of the delay instead of a proof. Without it, contended overwrites on busy connections would have begun to wait |

**What does not wait.** A later append, unless it sets the hold, or appears delayed while its key has replaced an object within 30 minutes: it could then extend the wrong object.
A part or an abort waits if it appears delayed, as before, because a mark describes only the object. A change of a bucket always waits, and is never refused.

**A recreated bucket** gives its keys its creation time as their mark, but only requests that appear delayed wait for it. Otherwise no key would be new for 30 minutes
in a test suite that reuses a bucket's name. That is as safe as 0.3.0.

**The upgrade.** Until a range has stored marks for 30 minutes, 0.3.0's rule applies to a key without one, in [one small class](../src/range/unmarked_changes.h).
Before the finalization a gateway also waits for every request that appears delayed, which an owner of 0.3.0 expects.

## Where marks are stored

A mark takes about 22 bytes in the log record and in the object's entry, or in the tombstone of a trip, which stays for 8 days anyway.

Other tombstones vanish at the next full merge. Keeping them for their marks would make a listing skip up to 90 million entries after 30 minutes of 50,000 deletions per second.
So the marks of missing keys have their own section of the index, like uploads. Folding consecutive tombstones into intervals was rejected unbuilt: with random keys one interval covers every new key.

That section may take 64 MiB per range, or down to a sixteenth of a zone if zones are short. Beyond it, one time for the whole range replaces all of them, and new keys wait for 30 minutes, as they did in
0.3.0 after 30,000 deletions. At 37 bytes per mark the limit is 1,000 deletions per second and range, sustained for 30 minutes. Deletions of trips and expirations do not count.
Since 0.5.0, filters in memory [confine that to the deleted keys](bugs/overflowing-marks-delay-new-keys.md). Without the limit, 50,000 per second would take 3.3 GB per gateway. With it, 2,304 ranges take at most 0.42 TiB of 29 PiB.

One gateway thread with one range, three memory targets, and DeleteObjects on four connections; one run each on four shared cores:

| After deleting | Deletions per second, 0.3.0; now | LIST, ms | PUT of a new key, ms | Live bytes of three copies, now |
| --- | --- | --- | --- | --- |
| 30,000 objects | 38,000; 34,000 | 2.3; 2.6 | 301; 1.9 | 4.1 MB |
| 500,000 missing keys | 280,000; 58,000 | 0.6; 3.0 | 301; 2.2 | 55 MB |
| 2 million more | not run; 33,000 | 3.3 | 301, past the limit | 84 MB |

A DELETE of a missing key now writes a record, because a late PUT must not follow it. The listings returned up to six keys, and their times are single runs on a busy machine.

## Wrong guess: ETags in memory

The first version kept the replaced MD5s in a Bloom filter of the owner, and a new owner waited for 30 minutes. I took that for rare, but the balancer splits a range at 100 requests per second, and
a test failed once under load, probably for that reason. After a forced failover, four writers made 2.1 updates per second instead of 421.

Now a key with conditional writes stores each former MD5 as an entry of the marks' section, and makes 370 after the same failover. Entries for every overwrite would use up the section's limit
for clients that never send a condition, so other keys have a filter of 64 bits in their mark. If over 30 plain overwrites precede the first conditional one, most conditional writes of that key wait for 30 minutes.

## What a tester found

An independent tester (a model) ran every pair of a late request and a later mutation, with four clocks, against both versions. Six findings were worse than in 0.3.0:

| Finding | Fix |
| --- | --- |
| A client uploaded a trip again after its DELETE had timed out. The appends were deduplicated and left the mark as it was, so the late DELETE kept its proof and removed them | A repeated append writes a mark, unless the log is stalled or the cluster is full. At first that mark then proved the same request, which went on to restore a lifted hold |
| A late first append extended a later empty PUT | It waits like an append after a replacement |
| I had dropped 0.3.0's memory of a connection's fast clock as redundant. It is, except for appends, parts and recreated buckets | Restored |
| During the upgrade every unmarked key counted as just changed, so each new key took 302 ms behind a proxy, for as long as nobody finalized | 0.3.0's slots returned for that period |
| A wrong clock that retried less often than every 5 s was refused for up to 30 minutes | The third attempt with the same offset passes. Passing the second would admit two attempts that a relay delays equally |
| In the 30 minutes after the finalization, its substitute mark hid that of a recreated bucket | The substitutes combine |

The simulator delays 5% of its PUTs, DELETEs and changes of tags by up to 5 s. One seed then reported a leaked zone: a late PUT had created an untouched key after the run's last read. That is allowed,
so the workload now ends only once its late requests have arrived.

## Results

Through the documented HAProxy with `trusted_proxies` set: boto3, 4 KiB, two gateways and three memory targets on four shared cores. Medians of 9 requests, in three alternating runs.

| Request, ms | 0.3.0 | Now |
| --- | --- | --- |
| PUT of a new key | 2.6, 2.3, 2.3 | 2.5, 2.1, 2.8 |
| Overwrite on the writer's connection | 303, 303, 303 | 2.2, 2.3, 2.7 |
| DELETE on that connection | 303, 303, 303 | 1.7, 1.3, 2.0 |
| Append with a clock 5 s behind | 304, 304, 304 | 2.4, 2.2, 2.8 |
| Append with a clock 300 s ahead | 303, 303, 304 | 2.5, 2.0, 2.6 |
| Overwrite without a condition after another connection's (5 requests) | 304, 303, 304 | 303, 303, 304 |
| Conditional updates of one key per second, four writers for 15 s | 1.9, 1.9, 2.0 | 348, 329, 207 |

The new binary was built with `-O1`, and 0.3.0 with its full optimization. The four writers' shares were within 6% of their mean.

## What remains

- The limit in [promises.md](../docs/promises.md#unknown-outcomes).
- [Version 0.5.0](overtaken-requests.md) changed the rules for slow requests, parts, buckets and retries.
- In a recreated bucket, and for 30 minutes after the finalization, ETags prove nothing, because the keys' former ones are unknown. Generations do.
