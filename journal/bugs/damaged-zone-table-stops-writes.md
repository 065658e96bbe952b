# One damaged page of a zone table stopped all writes

**Found by** an independent tester (a model) of the storage layer.

**Symptom.** With three targets of one drive each, one zeroed table page left a `healthy` drive with no free zone. Every PUT and DELETE failed, also after a restart.

**Cause.** A damaged entry meant Full, for free zones too. The target resets a zone without a header only after its superblock records the loss,
and the superblock, whose zone was Full as well, needed a free zone.

**Fix.** A zone with a damaged entry is Empty if its first page is zero, as a reset leaves it. Zone 0 is always Full, because damage can
extend from the table into it. An unreadable table page counts as damaged. The scrubber rewrites damaged pages.

Resetting one zone before the superblock write would also end the deadlock. But the start would still scan every free zone of the page in full,
up to 256 GiB with 1 GiB zones, and record a loss that did not happen.

**Tests.** `FileDriveTest.KeepsFreeZonesFreeIfATablePageIsDamaged` and `RepairsATablePageThatIsDamagedWhileItIsOpen`, and `tests/integration/test_bad_drive_files.py`.
