# The status does not name a hung drive for 30 s (open)

**Found by** the simulator's [lasting faults](../lasting-faults.md). It has not been run on real processes. No data is lost.

**Symptom.** A drive completes no command. Its copies cannot be read, but for 30 s no problem names its target, and the health can be `ok`.

**Cause.** The target [reports the stall](hung-drive-stops-reads.md) after a second. The status ignores that, and shows the drive only once it has failed.

**Not fixed.** No fix has been tried.

**Test.** `StatusHidesAHungDrive` in the simulator is the expected failure.
