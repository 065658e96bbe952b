# A rebuild selected a checkpoint whose index blocks another range had released

**Found by** the simulator: seed 170040887 at 10e649d.

**Symptom.** After a rebuild and the next restart, one range never recovered, because a block of its index was on no drive. Its objects were lost.

**Cause.** One replica of that range's checkpoint segment had been lost, so the rebuild took its checkpoints for discarded ones, and selected an earlier one.
That one still had blocks in a segment of the range's parent. The sibling, which is that segment's primary, had released it, and a crash had prevented the reset.
So the blocks were readable during the rebuild, and the sibling then reset them as orphans. The rebuild checked only the releases in a range's own log.

**Fix.** After avoiding any checkpoint, the rebuild verifies that each shared segment with a needed block or manifest is listed by its primary.
Otherwise it takes the latest checkpoints, as it already did if an earlier one was incomplete.

**Rejected.** Polling the other ranges before an orphan's reset: no range would repair the segment. Applying the check to the latest checkpoints too:
within the failure model they need no released segment, and outside it a refusal would have no remedy.

**Wrong guess.** The first scenario passed without the fix, because the first checkpoint of a full cluster moves the blocks before the reset.

**The passes without the check.** It runs neither in a first pass that has avoided nothing, nor in the second pass, which can also [skip an epoch](restored-root-blocks-the-rebuild.md). By reading, both take each range's latest readable manifest,
and a skipped epoch yields its predecessor's latest. That is the installed manifest or a later one, unless all three copies of it or of a block are lost. A range never starts to need a shared checkpoint segment again, so neither needs a released one.
A temporary build evaluated the check in every pass, for the `--rebuilds` seeds from 180,000,001 at 3f92e4af. It held in all 6,425 such first passes, of which 624 had shared segments, and in all 47 second passes, of which 10 had.

One case remains by reading, and was not reproduced. A gateway runs on an etcd snapshot, contrary to the runbook, and no node detects the restore. Its new epoch inherits an outdated manifest, whose blocks
are in a segment that a sibling has released and failed to reset. The rebuild then accepts that manifest. The remedy would be to reject an inherited manifest that fails the check, so that the second pass skips its epoch; it was not built, because no scenario reaches it.

**Test.** `SharedCheckpointTest`, which failed on 20 of 20 seeds without the fix. The seed passes at 10e649d with the fix applied.
