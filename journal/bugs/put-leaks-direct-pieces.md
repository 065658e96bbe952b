# A PUT during a large append left chunks that counted as live

**Found by** an independent tester (a model), before 0.5.0. After 960 such races and the deletion of everything, the status showed 10 to 12 MB of user bytes.

**Cause.** An unconditional PUT releases its key's lock before it commits. `Range::commit_copies` waited only for uncommitted parts, so it logged a piece of the staged append behind the record that dropped the trip.

**Fix.** It waits for the uncommitted PUT too, as a piece that passes the log does.

**Test.** `PiecesOfAnAppendDoNotOutliveThePutThatReplacesItsTrip` counts the pieces that commit behind the PUT. My first versions checked the status instead, and passed without the fix:
the PUTs waited behind the pieces at their sender, and once the race was forced, the simulated status lost the excess within 2 s, for a reason that I did not find. The tester's script leaves 0 bytes with the fix.
