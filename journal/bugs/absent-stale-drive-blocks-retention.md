# A stale drive on a stopped target kept a readmitted drive from resetting its zones

**Found by** an independent tester (a model) of the operator's tools, before the retention was released.

**How it showed.** One of four targets stopped with a stale drive. A second one returned old and was readmitted. Once its image's free zones were used, all writes failed until the controller restarted.

**Cause.** The scrub for stale drives takes precedence over that for retaining ones, and ran for the stopped target's last report. That drive could never be readmitted, so it never ended.

**Fix.** A scrub is only for the drives of targets that are up, and that have not already been told to readmit them. The second condition covers a drive that refuses its readmission.

**Test.** `BlockedReadmissionTest.DoesNotProlongTheRetentionOfAnotherDrive`.
