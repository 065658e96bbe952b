# Requests that are overtaken while they are in progress

## Problem

The [marks](key-marks.md) of 0.4.0 asked whether a request was late when it *arrived*. Independent testers (models) found one hole for each other place of delay:
[its head](bugs/slow-head-undoes-later-write.md), [its copy](bugs/abandoned-copy-undoes-later-writes.md), and [a paused handler](bugs/paused-gateway-undoes-command.md).
[Parts](bugs/late-multipart-request.md) and buckets had only the wait for the close. A table of 26 pairs of a mutation and a point of delay, with the close withheld, showed 15 undone writes over HTTP.

## Options

A link that fails loses the close, so an open connection proves nothing. None of the rejected options was built.

| Option | Result |
| --- | --- |
| Count a head or a copy as a slow body | It closes two holes, and leaves queues and retries. Every copy of over 0.5 s onto a recent key would sleep 0.3 s |
| Send a byte after the change, and await its acknowledgement | A relay acknowledges it for a client that has gone |
| Answer 200 without writing, as if the request had preceded the change | It is linearizable only after a blind write, and would lack its event, its kept version and its generation |
| Refuse if the key has *changed* since the first byte, over 1 s ago | Of n slow writers of one key, the last needs n attempts. A copy is refused because its own abandoned attempt has committed, and a repeated append because of its own mark |
| Refuse if a request that *began* over 1 s later has changed the key | Chosen. That is the set of mutations that the promise protects |

## The design

A mark stores the latest start of all requests that have changed its key, as a lag behind the change. The latest of all, because a slow append must not hide the PUT before it.
The lag shares the varint of the flags, and is 0 below 100 ms, so ordinary marks keep their size. The owner compares it when it plans the commit, and the check replaces the special case for slow bodies.

- **No earlier proof excuses an overtaken request,** except a condition that names the change. A retry shows that its client lived until the retry's first byte, and no longer.
- **The exception is an inexact mark:** the substitute of a range or bucket, or any mark before the finalization. It can advance during every attempt of a long upload, so there a retry passes, as in 0.4.0.
- **Clocks.** Starts are Unix times, because they outlive the owner. The targets' time alone jitters by the age of a heartbeat, and a mark's time may be 60 s ahead. So starts use the local clock, bounded to 2 s above the targets' time.
- **What remains.** A mark lasts 30 minutes, so a request that is still in progress 30 minutes after it was overtaken executes.

### Parts

Parts have dates, which serve as marks. Finding a part by its number reads all entries of its upload, so only a request that appears delayed or is over 1 s old does that.
Such a request also waits for the commits of the upload's earlier parts, which otherwise overlap. A part with the same MD5 undoes nothing, which spares ordinary retries.
The gateway no longer sleeps 0.3 s for every slow part.

### Buckets

A definition holds the mark of its last change, and the gateway checks it before the transaction. Refusals are remembered per thread, and behind a proxy a retry may reach any thread.
So only a request that was signed *before* the change is refused: a slow clock then waits at most for its own offset. A late CreateBucket still only waits for the close. It can bring back an empty bucket.

### Commands

A caller with the RPC's arrival time would miss a request that waits in a socket during the pause, and a deadline would miss an aborted command. So a command's first call has no effect, and returns a
[token](../src/protocol/state_token.h) of the state. Its second call executes only if that still holds, and otherwise returns a new token, which only a running command can use.
A gateway of 0.4.0 ignores the field and executes the first call, so no cluster version is needed.

| Command | Token |
| --- | --- |
| `bucket set` | The bucket's id and settings version |
| `webhook add`, `webhook remove` | The version of the list |
| `quota set`, `quota remove` | The ledger's version, compared only with that prefix's changes. Its records have no compare-and-swap, so their writes are also fenced when the ledger moves |
| `deleted restore` | The owner's time, with the rule above. A generation would miss appends, and an exact state would starve on a growing trip |
| `deleted purge` | None. It already names each deletion |

## Cost

A slow upload or copy cannot replace a key that faster writers keep changing. Each of these commands makes one more call.

Ordinary requests do not sleep. Through the documented HAProxy with boto3 and 4 KiB, each run of 600 requests had one wait for a close, before and after. These are medians of 100 requests in ms,
in three alternating runs on three cores of a busy machine, whose noise exceeds the differences:

| Request | Before | After |
| --- | --- | --- |
| PUT of a new key | 2.1, 2.2, 3.1 | 2.9, 2.9, 2.7 |
| Overwrite | 1.6, 2.5, 2.7 | 2.8, 2.2, 2.6 |
| Conditional write | 1.7, 2.0, 2.7 | 2.6, 3.6, 2.0 |
| Append | 1.6, 2.8, 2.6 | 2.1, 2.9, 2.1 |
| DELETE | 1.3, 1.9, 1.6 | 1.8, 3.1, 1.6 |
| Part | 2.0, 2.7, 3.4 | 2.6, 2.7, 2.7 |
