# An independent check of 0.4.0

An independent tester (a model), who wrote none of the code, tried to break the [upgrade](cluster-version.md), the [marks](key-marks.md) and
[recoverable deletes](../docs/deleted-objects.md) on clusters of real processes. They ran on four cores of a heavily loaded machine, with a build at `-O1`.
The control was the binary of 0.3.0. The check found eight regressions, all before the release, and each was confirmed fixed by the script that found it.

## The promises

| Area | Promise | Result |
| --- | --- | --- |
| All | P1 to P4: nothing acknowledged is lost, each key is linearizable, and no outage exceeds 10 s | Held within the failure model |
| Upgrade | Nodes upgrade in turn under load, and can go back until the finalization, which survives faults and a rebuild | Held |
| Upgrade | Nothing is less safe meanwhile | Finds 2 and 6 |
| Late requests | None undoes a later mutation where it cannot in 0.3.0 | Finds 1, 2, 3, 6 and 7 |
| Late requests | Appends, new keys and overwrites on one connection never sleep, and a wrong clock costs one retry | Finds 4 and 5, and the exceptions below |
| Late requests | Four writers make 50 conditional updates of a key per second through HAProxy | 285 and 646 in two runs of 4 s, with a correct counter; 2 in 0.3.0 |
| Deletes | A restore returns the bytes, metadata, tags and closed state, also after failovers, GC, splits and a rebuild | Held |
| Deletes | A move loses no acknowledged append | Find 8 |
| Deletes | A full cluster still deletes, and gains space by it | Held |

Not checked: the expiry of marks after 30 minutes and of trips after a day, 50,000 deletes per second, TLS, and the refusal of 0.3.0's binary, which the project's own test covers.

## Histories under faults

Faults were drawn at random, one or two at a time: SIGKILL, SIGTERM, SIGSTOP, partitions in one or both directions, and restarts of up to two targets with old or empty drives.

**The main job** ran `bench fleet` at 300 appends per second on 3 gateways, 10 targets and 3 coordinators, 85% full, and then `bench check`.

| Run | Duration | Events | Losses and wrong answers | Longest wait |
| --- | --- | --- | --- | --- |
| 1 | 120 s | 62,534 | 0 | 28 s |
| 2 | 130 s | 81,181 | 0 | 6.1 s |
| 3 | 100 s | 65,084 | 0 | 9.8 s |

Run 1 exceeded 10 s for 176 requests. Its injector was outside the model: it killed one or two targets while two others still had stale drives. The later runs, with other seeds, wait for that repair, and impair
at most two targets. Run 3 was close to the limit while two targets were cut off and two gateways paused. Appends then got 507 at a live fraction of 0.84, and succeeded seconds later. That has no control with 0.3.0, and
the cluster lacked the recommended spare failure domain.

**Upgrades** ran under 14 clients that mixed all operations on 606 keys, with a linearizability checker that is not the project's. Each run upgraded half of the 12 nodes, injected faults for 15 s, upgraded the rest,
downgraded all, and upgraded all again. Each restart used SIGKILL or SIGTERM. It then killed nodes 10 to 120 ms after starting `upgrade finalize`, injected faults while three more clients deleted and restored trips, and rebuilt etcd.

| Order | Killed during the finalization | Events | Violations | Longest outage | Restores with `--keep-deleted` |
| --- | --- | --- | --- | --- | --- |
| Gateways, targets, controllers | The active controller and a gateway | 62,287 | 0 | 4.7 s | 348 of 348 |
| Random | Two targets and a gateway | 52,971 | 0 | 3.3 s | 364 of 364 |
| Random | The active controller and an etcd member | 31,399 | 0 | 5.0 s | 234 of 234 |

Each finalization ended without a second command. Ranges split during the restores, and each run left 120 for after the rebuild. In a bucket with the default, 53 restores were correct, and 434 trips were no longer kept:
the other clients' deletions shared the 1%, which was 4 MiB of trips. A separate run within that budget lost none of its trips through GC, the crash of all gateways and a rebuild. All of its 220 restores were correct, 70 of them
on or after a full cluster. That cluster answered 8,000 DELETEs of missing keys, and accepted a PUT 0.3 s after real deletions.

## Late requests

The method was an enumeration on real clusters. Each case signs a request, makes a later mutation after 1.3 s, delivers the request after 2.2 s, closes 0.1 s later, and compares the object before and after.

- **Route:** direct, and the documented HAProxy and nginx. **Connection:** a new one, or the one that created the object.
- **Clock:** correct, ahead by the delay, 60 s behind, and presigned.
- **Object:** missing, uploaded, or a trip. **Late request:** 16 kinds. **Later mutation:** 20, including restores and recreated buckets.
- **Cluster:** 0.3.0, new, with mixed gateways, not finalized, and with the finalization or a crash of all gateways between the two requests.

The first pass had 6,552 cases on a new cluster, 5,640 on 0.3.0, and samples of 700 to 1,900 for the others. A second script timed ordinary clients.

| Find | Scenario | In 0.3.0 |
| --- | --- | --- |
| 1 | A late first append extended a later, empty PUT | Refused |
| 2 | With a fast clock on a direct connection, a late append joined a later PUT of the same size | Refused, because the connection's earlier requests showed the clock |
| 3 | A client uploaded a trip again, and its appends were deduplicated and left no mark. A late DELETE with `If-Match` then removed them | Refused |
| 4 | From the upgrade until 30 minutes after the finalization, every new key behind a proxy took 302 ms | 2 ms |
| 5 | A client with a fast clock that retried every 5 s got 503 for every attempt | 204. Now its third attempt succeeds |
| 6 | Around the finalization, a late PUT with a correct clock was stored in a recreated bucket | Refused |
| 7 | The fix of 3 exempted repeated appends from the rule, so a late one set a hold that had been lifted | Refused |
| 8 | `aws s3 mv` lost a closing append if the trip was too large to be kept | 400 |

After the fixes, 4,896 cases ran on a new cluster, and 922 across a failover. These differences remain:

- A late append or close follows a later change of tags or the hold, or a repeated append. That undoes nothing, and the promise now says "undoes".
- If a fast clock hides the delay, a late append still joins a successor of the same size, and a late PUT is stored in a recreated bucket. 0.3.0 does both. Four such cases differed from the first control. Three then also occurred in repetitions with 0.3.0.
  In the fourth, 0.3.0 took longer for the later mutation, so the delay was 4 s and no longer hidden.
- An append to a key whose object was replaced in the last 30 minutes waits 0.3 s if its clock is wrong. So did first appends with any clock, after a full cluster had deleted missing keys and regained space.
- With a wrong clock, the first attempt gets 503 after 1 s if it deletes another writer's recent object, or creates a key in a recreated bucket. A client without retries fails there, unlike in 0.3.0.

## Changed fault tests

The tester read the changes of the fault tests, the audit's model and the simulator's checkers since 0.3.0, apart from those of the failure detector.

| Change | Verdict |
| --- | --- |
| Late mutations and proxies: a later mutation of the key replaces the assertion of a sleep or of an absent key | As strict for what is still promised |
| `test_wait_for_the_close_does_not_starve_conditional_writers` has two cases | As strict: one keeps the limits, and asserts that the writes wait |
| The tests of moves restore the trip instead of expecting 400 | Was weaker, which led to find 8. A new test covers a trip that cannot be kept |
| `test_two_equally_delayed_attempts_do_not_recreate_the_trip` sends the generation | Narrower, by design. The case without that header is no longer tested |
| Slow readers run for 65 s instead of 150 s | Stricter: it compares the bytes, and it fails with 0.3.0 |
| `KeepsDestinationThatTheTableListsAsEmpty` stores 900 bytes instead of 1,000 | It still fails if `RebuildGuard` retains no destination. It is fragile: with 800 bytes it passes then. It also passes if the guard skips only segments with a `record_limit` of 0, which was not compared with 0.3.0 |
| Three scenarios delete with a size, so that the trip is not kept | As strict |
| The audit accepts 412 for the MD5 of an upload beyond its bytes | It follows the documented change, and accepts no more data than before |
| The simulator's object model has restores, and its durability checker has coded rows | As strict for replicas and for the earlier requests |
| Three tests of nodes of 0.2.0 are deleted | Those nodes can no longer connect |

## The final check: the write queue and following

A second independent tester (a model) repeated the check after the [write queue](write-queue.md) and [following](following.md) were added. The clusters ran on eight cores,
which they shared with each other and with other jobs (a load average of 40 to 80 on 32 cores). **Times are therefore no benchmark, and do not rank the versions.**

| Promise | Result |
| --- | --- |
| P1 to P3, and no stale answer | Held in six histories with 540,349 events. The placement of replicas was not inspected |
| P4: requests succeed within 10 s | Exceeded in three of four runs of the main job, by up to 5.2 s, and in two of three controls. The offered load was near or above GC's rate |
| 507 means that the cluster is full | **Not held** after two targets return with old disks, as in 0.3.0 |
| Overload alone excludes no node | Held |
| Goodput at twice the capacity stays above 90% of the peak | No collapse, but the noise exceeded 10% |
| A write waits at most the outage plus 1.2 times its backlog; credentials take turns | Not tested. The queue's own measurements miss the first |
| A follower gets exactly the trip's bytes across failovers and GC, and a clean end only after the close | Held |
| Following through proxies, with players, or with 10,000 followers | Not tested |
| A full cluster of 0.3.0 can be finalized, and then deletes | Held |

### The main job under faults

`bench fleet` offered 300 appends/s to three gateways, three controllers and ten targets of 160 zones of 1 MiB, at 85% full. For 100 s (35 s in the repetition), random faults killed, paused and partitioned
nodes of every role, and restarted up to two targets with old or empty disks, together with one or two gateways. `bench check` checked each history.

| Run | Events | Lost or wrong | Longest wait | Waits over 10 s | Attempts with 507 |
| --- | --- | --- | --- | --- | --- |
| Seed 1 | 66,654 | 0 | 9.4 s | 0 | 0 |
| Seed 2 | 87,662 | 0 | 10.3 s | 10 | 76,376 |
| Seed 3 | 89,192 | 0 | 10.5 s | 1 | 0 |
| Seed 2, repeated to study its 507s | 61,926 | 0 | 15.2 s | 161 | 21,979 |
| Seed 2, control without the queue | 71,894 | 0 | 11.5 s | 109 | 11,842 |

Seed 3's wait spanned several consecutive faults.

**507 after two old disks (open).** In seed 2, targets 6 and 9 returned with disks that were 4 s old. Both were erased after 7 s. Writes then still got 507 intermittently, mostly at a live fraction of 0.84,
for the remaining two minutes, with every node up and about 300 appends/s succeeding on retries. The status reported only `capacity_missing`. In the repetition, health returned after 37 s, and in the control after 17 s.
Seed 1 had the same fault on other targets without a 507. A second script injected only the two old disks:

| Version | Health is ok after | Attempts with 507 | Longest wait |
| --- | --- | --- | --- |
| 0.3.0 | 30 s | 20,951 | 10.6 s |
| Without the queue | 25 s | 6,130 | 9.8 s |
| With the queue, two later runs on busier cores | 25 s; 40 s | 11,367; 38,874 | 14.7 s; 12.8 s |

So the 507 is older than the queue. Whether the queue prolongs it is undecided: the case of two minutes occurred once, and the runs are too few and too noisy.
The cause was not found. The queue's new condition of 90% fill guards only `lacks_capacity()`, so `is_cluster_full()` is the first suspect. [Few zones](bugs/few-zones-refuse-writes.md) may contribute.

### Followers

During the four runs with the queue, five writers appended to short trips, with a follower on each gateway that resumed with `Range` and `If-Match`. After a failed attempt, a writer sent *other* bytes at the same offset,
so a follower that saw uncommitted bytes would differ from the final trip. An earlier attempt won eight times.

All 144 followers of 48 trips and 4,494 appends received exactly the final bytes. Of 237 streams, 93 were aborted and resumed, and none ended cleanly before the close. The last one ended 0.8 s after its close.

### Overload

Three gateways and eight targets were 85% full, with 1,024 open trips. Each phase took 15 s. A gateway was killed for 6 s in the third one.

| Offered appends/s | Goodput | Longest wait | Events | Violations |
| --- | --- | --- | --- | --- |
| Closed loop of 128; 1,400; 1,400; closed loop | 387; 1,145; 1,070; 663 | 2.4 s | 119,407 | 0 |
| 1,400; 2,800; 2,800; 1,400 | 692; 857; 911; 655 | 4.3 s | 115,508 | 0 |

There was no 507, the controller excluded no node, and the only failover was that of the killed gateway. The first run offered too little, because its closed loop underestimated the capacity.
A trip has one append in flight, so the rest of the excess waited in the generator, and is not in the longest wait.

### Finalizing a full cluster

0.3.0 filled clusters of three and six targets until empty PUTs got 507. All nodes were then upgraded in turn. `upgrade finalize` took 1.5 and 1.1 s while PUTs still got 507.
All 235 and 472 objects were intact. In each cluster, 160 deletes succeeded, including ten of trips, and so did the next PUT. After a crash of both gateways, the deleted keys gave 404 and the others their bytes.

### The queue's changes of tests

No existing fault test or simulator checker changed. `credit_test.cc` and `write_throttle_test.cc` only follow new signatures, with the same assertions, so they are as strict.
The new `WriteBacklogTest` derives its limit from the rate of the same run, so it checks the order of writes, and would pass if that rate fell.
