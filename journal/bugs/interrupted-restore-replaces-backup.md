# The next backup copied an interrupted restore over the complete object

**Found by** an independent tester (a model) of the operator's tools, by reading.

**Cause.** An object of over 5 GiB is restored by several appends. A backup that ran after the first one took the short object for a new version.

**Fix.** The backup fails for an unclosed object whose size is a multiple of 5 GiB and below that of its backup.

**Rejected.** A multipart upload is atomic, but it cannot create an open or a closed trip.

**Cost.** An intended overwrite with such a size needs its backup deleted first.

**Test.** `test_s3_backup.py::test_interrupted_restore_does_not_replace_its_backup`, with a limit of 4 bytes. It was not run at 5 GiB.
