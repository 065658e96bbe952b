# A drive that fails every read stays healthy

**Found by** an independent tester (a model), with a FUSE file over a drive.

**Symptom.** Every read of one drive of four returned EIO, and its writes succeeded. The health stayed `ok`, although the target logged over 30 damaged replicas. After two other targets were killed, 4 and 10 of 60 objects were unreadable in two runs.

**Cause.** Only a flush or a zone command could fail a drive. A read error marked one replica, so the drive got new replicas, and also the replacements of its own damaged ones.

**Open.** [read-probes.patch](../read-probes.patch) has a fix, which is not applied, because one scenario then meets [another fault](borrowed-zones-stop-repair.md).
It must also be tried against [a few seconds of errors on three drives](read-errors-hide-records.md), which it would all fail. `probe_reads` reads one zone header of each drive per second, and four after an error. The drive fails if 16 of them fail, in at least two zones, and no read succeeds in between. That takes about 5 s.
It is then reported, avoided and repaired like one that fails its writes. In the tester's run the first sample, after 5 s, had `drive_failed`, and all 60 objects stayed readable.

**Rejected, by reasoning.**

- Counting the consecutive errors of all reads. A scan repeats the read of a bad sector 20 times, so two sectors would fail a drive, which then serves none of its intact data. And nothing reads a new replica before the next scrub pass.
- Reading back the superblock. Its versions share one zone, so one bad zone would fail the drive.

**Cost.** One read of a block per second and drive, also on an idle drive. An outage of all reads for over 4 s needs a restart of the target, as one failed flush does.

**Limit.** A drive that still completes some reads stays in use. Its replicas are repaired one by one, as reads or the scrubber find their errors.

**Test.** `DriveThatFailsEveryReadIsReported` is expected to fail. The patch has further ones.
