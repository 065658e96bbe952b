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
A summary as an index entry would have needed a lookup during replay, or state at planning time. After a split both halves deliver it.

A deletion needs no admission, but its event enlarges the index. So a range's backlog also has the budget of [key marks](key-marks.md): what the free zones allow, and at least a sixteenth of a zone.

## Webhooks

They are one system record on the drives, so a rebuild needs no code for them, and a cluster without events never reads them. The secret is stored as it is. Deriving it from the cluster secret would have changed it at each rotation, and
whoever reads the drives has the footage anyway. The signature follows Standard Webhooks, for which receivers have libraries.

A receiver that is down does not degrade the health, because operators wait for `ok` between restarts.

## Closing idle trips

The closing is the vehicle's own empty final append, with the condition that the object is unchanged. The planner needed no change, and followers end as usual.

| Which time counts | Result |
| --- | --- |
| The age of the last append | Rejected. After an outage of an hour, every trip would be closed before its vehicle retries |
| The same, but only after the range has accepted writes for that long without interruption | Rejected. Each move restarts it, so with `1d` a busy cluster would close nothing |
| A clock of writable time, stored with each append | Rejected. It enlarges every append and every index entry |
| The intervals of writable time, in the manifest | Chosen. A cutoff time follows from them. A crash forgets those since the last checkpoint, which only delays |

The owner samples twice a second. After a refusal it probes its own admission until that succeeds, because vehicles that back off for 20 s would otherwise make a full cluster look writable in between.

The first version dated each sample by the lower bound of the Unix time. That advances in steps, with the heartbeats, so the samples overlapped and a trip was closed late. The monotonic clock now extends it.

It finds the trips by a scan, like lifecycle rules. A set of open trips in memory would be exact to the second, but needs a hook in each append.
