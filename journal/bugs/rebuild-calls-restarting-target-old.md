# A rebuild says that a restarting target runs a version before 0.3.0

**Found by** an independent tester (a model) of [the refusal of older targets](rebuild-blames-mounts-for-old-target.md), which caused it. No release had it.

**Symptom.** `rebuild --halt`, directly after the targets were killed and started, failed with that message in 3 of 3 runs. Repeating it succeeded.

**Cause.** While a target registers, it has handlers only for the controller's probes, and answered every other method with `kNotImplemented`, as version 0.2.0 does.
By reading, `remove --drive` and the delivery of the target list would have made the same wrong inference.

**Fix.** A registering target answers `kDescribeDrives` and `kStoreTargetList` with `kUnavailable`. The callers of its other methods do not distinguish the two errors.

**Test.** `DriveAdmissionTest.RegisteringTargetIsUnavailable`. The tester's case now succeeds in 4 of 4 rounds.
