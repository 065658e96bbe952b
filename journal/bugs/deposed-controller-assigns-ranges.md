# A replaced controller assigned ranges, and the active one never noticed

**Found by** the simulator: seed 71023188 at dc21416.

**Symptom.** A range stayed unavailable with "the reachable replicas end at lsn=129, but lsn=134 was committed". It looked like lost data, and the run had rollbacks and drive failures, which was the wrong lead. Nothing was lost.

**Cause.** A paused controller resumed at 20.3 s, and assigned three ranges by CAS in the 0.3 s before its renewal failed. The new owner served epoch 13 and reset the old log segments. The active controller reads the roots only when its term starts and when it assigns a range, so it kept routing to the owner of epoch 12. That recovery waited for the reset segments, and never reached the CAS that would have ended it. Earlier stalls had doubled the stall timeout beyond the check's 10 s. A recovery that awaits absent replicas has no stall timeout at all.

**Fix.** An election also writes `/zonestore/term`, and each of a controller's transactions on roots compares that key's revision. So no controller changes a root after its successor has read it. Two options were rejected without a trial: comparing the leader key races with the renewals, and reading the roots of stalled ranges periodically costs most when thousands stall at once. A 0.2.0 controller neither writes nor compares the key, so the guarantee starts when all controllers are upgraded.

**Test.** `DeposedControllerTest.AssignsNoRangeBeforeItLearnsOfTheNextTerm` fails without the comparison. The seed reproduces only at its own commit.
