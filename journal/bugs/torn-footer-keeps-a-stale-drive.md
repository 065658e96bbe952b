# A torn footer kept a stale drive that writes needed

**Found by** the simulator: seed 911093, on a draft after f9b3e77. Of three targets, one was wiped and one stale. The stale drive was not erased
in 144 s, so no write succeeded again. Nothing was lost.

**Cause.** The append of a footer had failed on the third target, and left a valid envelope with corrupt entries. After a restart, the scrub that
must precede an erasure read that footer and marked the replica as damaged, although its committed records were intact. The segment then had no copy
that counted, and its repair needed the stale drive's zones.

**Fix.** A target tells a corrupt footer or offset page, which a scan replaces, from a damaged header or record. It still reports the replica for repair,
but the scrub continues through its records. The owner then checks that the scan has found every committed record, because the zone report may have
taken its record limit from the footer.

**Cost.** The superblock no longer lists a replica for its footer alone. After a restart, its repair waits until a read or the scrubber finds the damage again.

| Other option, not built | Why not |
| --- | --- |
| Accept any damaged replica whose records pass the scrub | One with a bad header disappears at the next restart, and a media error may recur |
| Verify each footer at start-up, and ignore a torn one | A restart would read every footer, instead of one block per zone |

**Wrong guess.** The recent changes to [absent replicas](rollback-counts-as-a-release.md) were suspected, and so was the repeated probe
`recovery.record_kept_with_silent_replica`, which only accompanies each retry. Logging the verifier's result for each segment showed the cause.

**What remains.** Damage to a header or record of a last copy still keeps the stale drive, even if [that record is dead](dead-record-keeps-a-stale-drive.md).

**Tests.** `TornFooterTest.IntactRecordsPermitErasure` and `DamageTest.CorruptFooterDoesNotCountAsUnreadableDataInAnyBoot` failed without the fix.
`TornFooterTest.DamagedRecordPreventsErasure` and `CopyVerifierTest.ScanThatReplacesAFooterMustFindEveryCommittedRecord` check that it erases no more than that.
With the fix on the same draft, the seed has the same trace until the damage is found at 19.5 s, erases the drive at 22.1 s, and passes.
