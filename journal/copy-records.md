# Copy records

## The problem

0.4.0 answered [moves that lose appends](bugs/move-loses-appends.md) with [kept trips](recoverable-deletes.md), which are a cache. Independent testers (models) lost acknowledged appends with a trip that was
[too large for it](bugs/move-of-large-trip-loses-appends.md), and with a move that [evicted its own trips](bugs/bulk-move-evicts-closing-append.md).
The rule is now: a DELETE that follows a copy, and would destroy bytes that the copy lacks, keeps them for the whole day or is refused.

## What decides

| Option | Result |
| --- | --- |
| Never evict a recent trip | Rejected. The main job deletes only recent trips, and keeping 3% of them doubled its write amplification. A full cluster could free nothing |
| Evict closed trips before open ones | Rejected. The lost append can be the closing one |
| A flag "was copied" | Rejected. A move of closed trips would take twice their space for a day |
| The copied size, in the owner's memory | Rejected. A failover forgets it |
| The copied size, in the source's attributes | Chosen. `aws s3 mv` already had that field and its request |

The smallest size stays, because a DELETE does not say which copy it follows. Without a timer, a backup is therefore a move that takes long: a trip that grew after it is kept when it is deleted, even weeks later.
That is why the trip is kept and the DELETE is not refused. A DELETE with `If-Match`, and so every expiration, keeps nothing.

The kept entry has the reason of `--keep-deleted`. That reason already means all that is needed, also to a node of 0.4.0: no eviction, live data, quotas, and 409 for DeleteBucket, which some tools send after a move.

## Multipart copies

The size at the time of the read is not enough. The client takes its ranges from an earlier HEAD or listing, so an append before the first part is omitted too, even if it closes the trip.

| Option | Result |
| --- | --- |
| Refuse Complete unless the last part has the source's end, as for `aws s3 mv` | Rejected. Other clients cut clips from trips |
| Store the source's name in each part, and record at Complete | Rejected. It adds up to 1 KiB to each of 10,000 parts, and a source in another range makes Complete a transaction of two |
| The highest offset that any part has copied | Rejected. An overlapping copy raises it |
| The highest offset of the latest upload; a part of another upload folds it into the smallest size | Chosen |

Interleaved and abandoned uploads err toward keeping. A source without appends cannot have had another size, so it gets one record, and a partial copy of a plain file keeps nothing.

## Details that were first overlooked

- The record changes the attributes, which the conditions of a self-copy, an expiration and an idle close compare. Their fingerprint now omits it.
- The request names the version and size that were read. As a condition, that would fail whenever an append came between the read and the record. Until finalization, the owner [reads the request of 0.4.0 in that way](bugs/moves-before-finalization.md).
- The record first preceded the copy's write, so [a refused copy left it](bugs/refused-copy-keeps-source.md). It now follows the commit, and precedes the response.
- An overwrite between the copy and the DELETE leaves a flag, which keeps the successor if it has appends. So a [closed source needs a record too](bugs/move-of-closed-trip-deletes-successor.md).
- A self-copy carries the record over and keeps nothing itself. Otherwise each append of s3fs to an object of over 5 MiB would keep a whole version.
- s3fs's append mode downloads a smaller object and overwrites it. An unconditional overwrite of a recent trip through aiobotocore is therefore kept for the day too.

## Cost

A copy waits for one more log record, once for each source, and for each part that extends the copied range of a trip. It gets 500 while the source's range accepts no writes.
On a busy machine with memory drives, in three alternating runs, the median CopyObject of 64 KiB took 0.72 to 0.84 ms before and 0.92 to 1.01 ms after.
boto3's multipart copy of a trip of 128 MiB took 185 to 229 ms before and 211 to 282 ms after.

On a full cluster, the unconditional DELETE of such a trip frees nothing until it is purged, and that of a small one gets 507, because its entry would take a part of the reserve.

## What remains

- [A move by download](bugs/download-move-loses-appends.md).
- [Gaps until an upgrade from 0.4.0 is finalized](bugs/moves-before-finalization.md#what-remains).
- [A DELETE that does not wait for the copy's response](bugs/refused-copy-keeps-source.md#what-remains).
- [Aborted uploads, and ranges that an upload skips](bugs/upload-does-not-name-its-source.md).
- A DELETE ends the record. If two moves overlap and the key is created again between their DELETEs, the new trip is kept only while there is room.
