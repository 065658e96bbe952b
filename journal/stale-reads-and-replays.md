# Stale etcd reads, and delayed copies of a first append

## Stale reads

**Problem.** Before 3.4.42, 3.5.28 and 3.6.9, etcd can answer a linearizable read with old data after a member was paused
(etcd issue 20418). Debian's 3.4.23 has the bug. In the simulator, one stale read of the catalog revision halted a healthy
cluster. By the code, others could give a wrong `NoSuchBucket`, abort the uploads of a new bucket, or keep a revoked key valid.

| Option | Verdict |
| --- | --- |
| Compare the revision in the transaction that halts | Done, but it fixes one of about 30 reads |
| Require a fixed etcd | Neither Debian nor conda-forge has one |
| Reject a response whose revision is below one already seen | Misses another node's write, which is the `NoSuchBucket` case |
| Order every read in etcd's Raft log | Chosen |

etcd proposes a transaction to Raft if either branch has a write (`isTxnReadonly` in `etcdserver/v3_server.go`). A read
therefore carries a deletion in the branch that never runs. Tests against real etcd show that it advances the Raft index,
creates no revision, and works above the space quota. It costs etcd a log write, so the periodic checks of each gateway thread
use `poll_key`, a plain read whose only effect is to trigger a real one. The simulator makes those stale.

Each thread also read all buckets every 2 s and every 5 s, which is 7 etcd cores for 1,000 buckets and 768 threads, by
calculation. It now checks two keys, and reads the buckets after a change. The lifecycle worker's check is a real read while
any rule exists, because a stale answer would keep a removed rule deleting.

## A first append that arrives after the trip's deletion

**Problem.** A proxy delays a first append. The client times out, repeats it, finishes the trip, and the trip is deleted. The
copy then looks like a new trip. Later appends need no protection: their offset is not 0.

The object, and then its tombstone, keeps 8 bytes: a CRC of the first body and the latest signing time of the trip's appends.
Both times come from the client's clock, so its error cancels. Comparing with the server's deletion time would not do that.

| Case found while designing it | Handling |
| --- | --- |
| Signing times have a resolution of 1 s, and an SDK can spend its three attempts within one | The 503 is delayed by 1 s |
| The only append succeeded, its first retry is the delayed copy, and its second was recognized without a record | A retry at offset 0 logs its signing time, if there is space |
| Another client, whose clock is behind, uploads the same bytes. It would be refused for up to 30 minutes | The owner accepts the next attempt of the refused SDK call, if its signing time advanced as the owner's clock did |

Refusing only the first attempt was rejected, because two delayed copies would pass. The last rule leaves a narrower form of
that: two attempts of one SDK call, signed at most 5 s apart and delayed equally. No server can tell those from a slow clock.
The fingerprint [now matters only within one second](bugs/delayed-first-append.md).
