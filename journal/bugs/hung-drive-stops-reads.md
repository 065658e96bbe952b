# A hung drive in one of three failure domains stopped reads

**Found by** a review of the code (by a model), and then shown by a scenario.

**Symptom.** The only drive of one of three failure domains hung, and a write stalled. From 7 s later, every GET of that range got 503 until the drive returned.

**Cause.** The controller [leaves a stalled range with its owner](stalled-write-stops-reads.md) while fewer than three domains are writable. But a hung drive counted as writable
until it failed, after 30 s. By then the range had a new owner, whose recovery needs three domains.

**Fix.** A target also reports a drive that has completed none of its commands for a second, and that rule does not count such a drive.

**Rejected.** A shorter timeout for the drive's failure, which also starts its repair.

**Not changed.** Writes need three domains. The status shows `range_stalled` within seconds, and names the drive after 30 s. With four domains, no request of a temporary scenario failed.

**Cost.** One field in the heartbeat.

**Test.** `HungDriveTest`.
