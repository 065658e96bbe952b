# Events, and the closing of idle trips

## The problem

A training job could find closed trips only by listing 15 billion keys and sending a HEAD for each. And the trip of a vehicle that had died stayed open for good.
Events must be exact across failovers, splits, merges and rebuilds, reach 40,000 per second within 1 s, wait a week for a receiver, and cost an append nothing.
[The manual](../docs/events.md) has the resulting rules.

## Where an event is stored

It has to be in the mutation's own log record: any second write can be lost or invented. The options differ in what keeps it after a checkpoint.

| Option | Result |
| --- | --- |
| Keep the log, and a cursor per webhook | Rejected. Log segments are the data, so a receiver that is down would stop GC, and a split would have to divide a log |
| A list in the manifest | Rejected. Every checkpoint would rewrite the whole backlog |
| Objects under a system bucket | Rejected. They are in another range, so they cannot commit with the change |
| An entry of the upload section, like a kept object | Rejected. ListMultipartUploads and the lifecycle scan would visit the backlog, and DeleteBucket drops uploads |
| A section of the index, by key and sequence | Chosen. Splits, merges, recovery and the rebuild needed no change, and a key's events stay with its owner, which keeps them in order |

The sequence is twice the LSN, plus one for the second event of a record. The `sequencer` starts with the bucket's creation time, because a recreated bucket can be in a range with lower LSNs.

An event is written once and removed once. So its removal erases it from the memtable if it is still there, and otherwise a merge drops the tombstone together with it.
With a working receiver, only the events that are in flight at a checkpoint reach a run.

## How the owner finds the next events

| Option | Result |
| --- | --- |
| Scan the section for each batch | Rejected. A webhook that is down would put millions of entries before those of one that works, and tombstones would slow every scan |
| A queue in memory for each bucket and webhook | Chosen. A new owner fills it with one scan, by key instead of by time, which keeps each key's order without a sort. It doubles the backlog's memory |

A queue has one batch in flight. Its removal commits while the next batch is sent, so a failover repeats at most two. A batch that is not full waits until 200 ms after the previous one began:
2,304 ranges then send at most 11,500 requests per second, and a rare event leaves at once. A failure halves the batch, which also handles a receiver's size limit or a slow one without knowing which it is.

A replaced owner may still deliver. Its events are committed, and it sends them in order, so it causes only repetitions. Delivery therefore needs no read barrier.

Serving SQS from the gateways was rejected unbuilt: a `ReceiveMessage` would have to poll thousands of ranges, and visibility timeouts would break the order of a key.

## The limit

| Option | Result |
| --- | --- |
| Refuse writes | Rejected. A receiver must not stop the vehicles |
| The limit divided by the range count | Rejected. With skewed keys it loses events far below the limit |
| The whole limit for each range | Loses nothing early, but bounds nothing with 2,304 ranges |
| The same, and the controller names the backlogs whose sum has reached it | Chosen. It overshoots by the events of about two heartbeats, and holds without a controller |

Each webhook of a bucket has its own limit, so that one which is down drops no event of another.

A dropped event stays in its log record, with a flag. Applying it widens a summary in the manifest. That is idempotent, as a manifest that is ahead of its LSN requires, and so the summary has no count.
A summary as an index entry would have needed a lookup during replay, or state at planning time. After a split each half delivers [its part](bugs/summary-covers-other-range.md).

A deletion needs no admission, but its event replaces the index entry that it frees. So a range's backlog also has a budget of bytes, of at least a sixteenth of a zone: 64 MiB in production, or 700,000 events.

**Wrong guess.** At first that was the budget of [key marks](key-marks.md), which follows the free zones. But GC frees zones only on demand, so a cluster at 55% fill dropped events after 47,000. Marks can afford that, because their loss
only delays requests. The budget is now the range's share of the capacity that live data leaves, and the same load kept all 122,467. With 3 drives of 64 MiB, keys of 900 bytes and the receiver down, the backlog stopped at 23,335 events
while empty objects filled the cluster, and the deletion of all of them had no error.

## Webhooks

They are one system record on the drives, so a rebuild needs no code for them, and a cluster without events never reads them. The secret was stored as it is, and is [encrypted since 0.5.0](bugs/webhook-secret-is-unencrypted.md).
Deriving it from the cluster secret would have changed it at each rotation. The signature follows Standard Webhooks, for which receivers have libraries.

Rules and events refer to a webhook by its name and a random id. With the name alone, `remove` and `add` within one retry delay sent the discarded backlog to the new URL.

A rehearsal of a rebuild has the live cluster's webhooks on its copied drives, and would have reported its own deletions and closings to them. It delivers nothing.

A receiver that is down does not degrade the health, because operators wait for `ok` between restarts.

## Closing idle trips

The closing is the vehicle's own empty final append, with the condition that the object is unchanged. The planner needed no change, and followers end as usual.

| Which time counts | Result |
| --- | --- |
| The age of the last append | Rejected. After an outage of an hour, every trip would be closed before its vehicle retries |
| The same, but only after the range has accepted writes for that long without interruption | Rejected. Each move restarts it, so with `1d` a busy cluster would close nothing |
| A clock of writable time, stored with each append | Rejected. It enlarges every append and every index entry |
| The intervals of writable time, in the manifest | Chosen. A cutoff time follows from them. A crash forgets those since the last checkpoint, which only delays. An idle range writes one after each tenth of the duration |

The owner samples twice a second. After a refusal it probes its own admission until that succeeds, because vehicles that back off for 20 s would otherwise make a full cluster look writable in between.

The first version dated each sample by the lower bound of the Unix time. That advances in steps, with the heartbeats, so the samples overlapped and a trip was closed late. The monotonic clock now extends it.

It finds the trips by a scan, like lifecycle rules. A set of open trips in memory would be exact to the second, but needs a hook in each append.
A scan of production's 6.5 million objects per range takes 260 s, so one every 5 s would never have ended. No trip can become due before the oldest open one of the last scan, which leaves about one scan per duration and per dead vehicle.

In 0.4.0, refusals for a quota counted as idle time, so that one customer could not keep the trips of the whole range open. [A refusal now restarts the time of its own trip](refused-appends.md).

## The checker

The simulator's receiver fails for up to a minute, loses responses, and gets requests late. From a key's events the checker derives its states, and each response must match one, in the order of the history.
Each event needs its own request. Keys within a summary of dropped events are exempt from the first check, so three in four of these runs have no small limit. The model has no closing by a timeout, which only scripted scenarios cover.

| Planted bug | Seeds of 60 that detect it |
| --- | --- |
| `replay_omits_events` | 19 |
| `inherited_events_reversed` | 17 |
| `every_append_closes_trip` | 24 |
| `checkpoint_omits_dropped_events` | 1 |

## What a tester found

An independent tester (a model) checked 77,580 events under kills, pauses, partitions, a merge and a rebuild, and found none missing, invented or out of order. It found the budget and the reused name above, and these:

| Finding | Fix |
| --- | --- |
| A receiver that answered one request twice acknowledged the next batch, which was lost | The HTTP client reuses no connection that has unread bytes |
| `HTTP/1.1 200` without a space after it was retried without end | It is accepted |
| `webhook add --replace` forgot the authorities | It keeps them, unless `--system-ca` is given |
| The limit `010` was octal | It is decimal |

## Measurements

`bench/events.py` with 6 gateways, 3 memory targets, PUTs of 64 bytes and one receiver in Python, over HTTP. The build had `-O2`, and its 16 cores were **shared with other work, at a load average of 80 to 140 on 32 cores.**
The delay is from the event's date, which precedes the commit, to the end of the receiver's parsing. Each run has 10 s of warm-up and 15 s of load, and every object had its event.

| PUTs offered per second | Events per second | Delay in ms: p50 | p99 | Maximum |
| --- | --- | --- | --- | --- |
| 45,000 | 44,993, 45,044, 45,043 | 43, 45, 46 | 253, 301, 255 | 439, 430, 398 |
| 50,000 | 37,546, 49,782 | 73, 47 | 277, 624 | 478, 978 |
| 40,000, at the highest load average | 38,399, 37,426, 36,196 | 74, 76, 72 | 404, 415, 359 | 691, 575, 655 |

In the slow runs the PUTs themselves fell behind. The runs without rules that alternated with the last row made 39,954, 39,802 and 36,216 PUTs per second, with 57 to 59 µs of the gateways' CPU per PUT instead of 68. So an event costs about 10 µs.
Up to 1% of the keys arrived twice; the ranges split and moved during these runs, which cancels a request in flight.

Without rules, an append tests one flag twice. That was not measured.

| Backlog, with keys of 36 bytes | Gateways' memory per event | Of it in the index | First event after killing all gateways | Delivery |
| --- | --- | --- | --- | --- |
| 877,665 events | About 330 bytes | 110 bytes | 0.6 s | 86,900 per second |
| 3,042,947 events | About 270 bytes | 95 bytes | 3.1 s | 85,700 per second |

The sizes are differences from runs without a backlog. By calculation, Vela's 17 closings per second are 10.3 million events in a week: 3 GB of memory on 48 gateways, 3 GB on the drives,
and two minutes for that receiver. That is 4,500 events per range, far below the budget of bytes. A bucket that also reports creations and expirations reaches the default limit after 4.5 days.

## What remains

- The queues are not counted in `index_memory_limit`, so two thirds of a backlog's memory are not.
- All events of one key are in one table of the index, which a hot key with a long backlog makes large.
- The limit applies a heartbeat late in both directions, so a few events are dropped just after a backlog has begun to shrink.
