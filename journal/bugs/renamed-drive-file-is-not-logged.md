# No log named the renamed drive file that kept a stale drive

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Of three targets, one returned with a stale drive, and the drive files of the others were renamed while they ran. Writes got 503 until the files were moved back, and neither the status nor a log named the cause.

**Cause.** A renamed file [rightly permits no erasure](deleted-drive-file-permits-an-erasure.md). The requested scrub reported its replicas as damaged, and dropped the error.
Only the background scrubber logged it, 10 minutes after the end of its pass.

**Fix.** The target logs the error, with the path, once per drive and scrub. The runbook's entry for `drive_stale` refers to that line. The status still does not name the file.

**Test.** `RequestedScrubTest.LogsAFailedMetadataRewriteOncePerScrub`. In a rerun of the tester's case, both targets logged one line with their path.
