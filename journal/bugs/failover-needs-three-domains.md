# Reads stopped after a failover with two usable failure domains (partly open)

**Found by** an independent tester (a model) of the core, on real processes.

**Symptom.** With three targets, one target and the owner gateway were killed 5 s after the last write. Every GET of the range got 503 until the target
returned, although every write had three copies. Nothing was lost.

**Cause.** Only a later record reports an LSN as committed. With one silent replica, `choose_location` cannot tell the log's last record from
one with two copies, so recovery must rewrite it before a read may see it, and that needs three domains. The whole range waited for that.

**Fix.** Before a rewrite that cannot be placed, or after one has failed, the owner replays the checkpoint and the planned tail into a `ReadOnlyState`.
Queries take their usual path on that state, with a CAS on the root as the barrier. Recovery keeps retrying, and discards the state when it ends.
The state stores no decision, so it cannot cause a loss. The same case now gets its GET after 0.18 s, in three runs.

| Concern | Rule |
| --- | --- |
| A stale answer | The state is loaded only after the seals, the witness rule and the restore check, so its tail has every committed record |
| A later recovery or a rebuild drops a record | Its key gets 503, unless a record reports it as committed, or it and all before it show three copies. A rebuilt root's `committed_lsn` does not count |
| Listings | One ends at such a key as it does at the end of a range, and its continuation gets 503 |
| Undecided moves, repairs and releases | They are applied. The copy precedes the record, and the source may already be reset |
| An undecided closing of a bucket | It is applied, as the previous owner did before its commit |
| A record that only the silent replica has | It never committed. If a later recovery keeps it, a write with an unknown outcome takes effect then, as in a stalled log. No mutation succeeds in between |

That alone left the first symptom, because the tester read the last write. So a log that has been idle for 0.5 to 1 s adds an empty record, which reports that commit.
The controller leaves a read-only range with its owner while no other could write. Reads also continue if the rewrite lacks only a [free zone](offline-zones-stop-deletes.md).

**Rejected on paper.** Replaying into the range's own state: the next attempt may plan other records or locations, and the index cannot undo one.

**Cost.** One block of the log after each burst of writes. A read-only range reads its manifest twice, loads index blocks only on demand, and needs one write to etcd per batch of reads.

**What remains.** The keys of the last records get 503 until a third domain is usable, and so do the listings that reach them. Those are the writes in progress, and those of the last second before the first fault.
If one changed a bucket, then [the answers that show that change](refused-bucket-change-stops-reads.md) wait too. No owner can distinguish two cases: the silent replica has the record and it was acknowledged,
or it lacks it. The old value is stale in the first. In the second, the new value has two copies, so two later failures remove what a client has read. Fixing the log's end in etcd instead would let those
two failures stop the whole range for good. Either breaks a stronger promise than the wait does.

**Tests.** `ReadOnlyFailoverTest`, `test_two_domains.py`, a round of failovers with two domains in the simulator's random runs, and the planted bug `read_undecided_key`.
`ThreeDomainKnownIssueTest.FailoverWithTwoDomainsStopsReadsOfTheLastWrite` is the expected failure.
In 8,400 new random seeds and 3,000 takeover seeds, the only failure was a refused rebuild: failed writes had interrupted the erasure of a stale drive. An audit of 59,664 attempts across four such failovers on real processes found no wrong answer.
