# A leased dead segment kept a stale drive

**Found by** the simulator, in 12 random seeds of the commit that added [read leases](overwrite-aborts-download.md). No release had the bug.

**Symptom.** Writes failed for good with "fewer than 3 failure domains are usable", although a stale drive could have been erased.

**Cause.** Repair and the status ignore a dead segment, because GC used to release it within a second. A read lease, or a new owner's grace period of 10 s, now kept it in
the table. The status showed full redundancy while it lost one replica after another. A stalled recovery cannot release a segment, nor can a range whose peer is
stalled release a shared one. The search for an intact copy of each listed segment then failed, and so the controller never erased the drive that the recovery needed.

A build with two more log lines showed the same in each seed: the search failed at a segment that GC had found dead, with a lost replica, during a grace period.
That excludes the other suspect, the [stricter scrub](corrupt-header-permits-an-erasure.md): in none did a scrub fail the search.

**Fix.** The scan that counts copies releases a dead segment wherever it would repair a live one, whatever its leases. It requests that before it reports.
One target's restart needs no repair, and so ends no lease.

| Other option | Why not |
| --- | --- |
| GC ignores the lease if a replica is lost | Built first, and it passed the 11 seeds that were then known. By reading, a damaged replica would still have gone unrepaired |
| Repair leased segments | The reader's saved locations name the old replicas, so the copies would serve nobody |
| Release the segment, and delay only its resets | Ranges poll each other's leases only for listed segments, and a new owner would reset the replicas as orphans |
| The search skips unreferenced segments | It weakens the evidence for an erasure, because [an undecided delete](undecided-delete-permits-an-erasure.md) can make a segment look dead |

**Cost.** The GET of a deleted or replaced version is closed if one of its segments needs a repair. An owner that fails before the release commits still leaves the segment listed, as before the leases.

**Wrong guess.** The first scenario passed without the fix. Its new owner had no record to copy, so it served, and released the segment because two failure domains count as a lack of space.

**Tests.** `ReadLeaseTest.LeasedSegmentWithLostReplicasDoesNotPreventErasure` and `...WithADamagedReplica...`, which failed in 21 of 21 seeds without the fix, and `LeaseOutlastsTheRestartOfATarget`.
The 12 seeds pass with the fix applied to their commit, which proves less, because any change alters their schedules.
