# `RepairStarvationTest` depended on the placement of one object

**Found by** the simulator, when the creation of the cluster changed every scenario's schedule.

**How it showed.** `ControlWithoutCorruption/Silent` failed on 6 of 20 seeds before that change and on 10 of 20 after it, including the default one.
Either the fixture found no sample, or hundreds of objects still had one copy.

**Cause.** The fixture took its three targets from object 10, and both its search for a sample and its timeout assume that these hold many segments.
On some seeds they shared no other.

**Fix.** It takes the most common three targets. The seed, the timeout's formula and the limits are unchanged, and 20 of 20 seeds pass.
