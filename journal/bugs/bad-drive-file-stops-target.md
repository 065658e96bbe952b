# One bad drive file stopped its whole target

**Found by** an independent tester (a model) of the storage layer.

**Symptom.** A bit flipped in the header of one drive file on each of three targets, with health `ok` in between. After a power loss all three
refused to start, and advised moving the files away, although every record was intact. A read-only file also kept a target's other drives out of service.

**Cause.** The header had one copy, which only the start read. The first error of any drive ended the process.

**Fix.**

- The last page of the file is a copy of the header. Each scrub pass first compares both copies and the zone table with memory, and rewrites what differs.
  That also adds the copy to older files. Opening a file does not, because the file may belong to another cluster.
- A drive that cannot be opened is reported as failed, and the target serves the others. Errors of the configuration still end the start: another
  geometry, a second user, a full file system, or no usable drive at all.
- No message advises discarding the drive before its data has other copies.

Rebuilding a damaged header from the configuration would need no copy. It was not built, because nothing in the file could confirm the block size.

The first version also turned a ZNS device that is absent from `/dev` into a failed drive without an id, which kept the health `degraded` until
the configuration changed. The ZNS test caught that, and such a device is skipped as in 0.2.0.

**Cost.** 4 KiB per file. A file whose header was damaged before its first scrub pass under 0.3.0 is still unusable.

**Tests.** `FileDriveTest.SurvivesAlternatingDamageToBothCopiesOfTheHeader`, and `tests/integration/test_bad_drive_files.py`.
