# Writes waited while the data of a stale drive was read elsewhere

**Found** in the project's own records, as the cost of [an earlier fix](stale-drive-erased-before-a-scrub.md), and reproduced in the simulator.

**Symptom.** Three targets have one drive of 1,024 zones each, whose commands take up to 100 ms. One returns stale. Writes resume after 4.8 s at 1% fill,
and after 20.2 s at 75%. The wait grows with the data.

**Cause.** Every segment needs the stale drive's failure domain. That drive is erased only once another copy of each segment has been read.

**First attempt.** The target gave the stale drive a new id at once, kept its written zones, and served from the empty ones. The prototype never erased the
written ones, as during a long scrub. Each row is one run with PUTs of 31,000 bytes.

| Data before the fault | Empty zones | First write after | Then |
| --- | --- | --- | --- |
| 75%, never overwritten | About a quarter | 2.8 s | Write 239 got 507 |
| 75%, after 6,000 overwrites | 26 | 3.0 s | Write 23 waited over 10 s |
| 50%, after 6,000 overwrites | 24 | 3.1 s | Write 20 waited over 10 s |

GC frees zones only as they are needed, so a drive in use has few empty ones at any fill, and GC frees none of the kept ones. The attempt was withdrawn.
By reading, it also risks data: a restart takes the id of most zone headers, and treats the other id's zones as destroyed.

**Second attempt: erasure zone by zone.** A prototype measured what that design could gain. The drive got its new id without a scrub, and its full zones were reset one by one
on a timer, which stood in for each segment's evidence. Each row is one run after 6,000 overwrites, with one writer for 60 s.

| Erasure | First write at 50% fill | At 75% | Later waits over 10 s, or 507 |
| --- | --- | --- | --- |
| After the whole scrub, as now | 42.2 s | 42.6 s | None |
| One zone per 20 ms | 7.2 s | 7.1 s | None |
| One zone per 200 ms | 7.0 s | 6.8 s | None |

So the design can meet the 10 s under a light load, although the prototype had none of the scrub's reads. It erases without evidence, and was withdrawn. A safe version needs all of these:

- **Evidence per zone.** The target would list its old zones to their primary ranges, which would collect the consent of every range that shares the segment, also during a stalled recovery. Today each range reports one scrub id.
- **Two identities on one drive.** A restart takes the id of most zone headers. It would either make the drive stale again with its new, acknowledged writes, or reset the remaining old zones.
- **Rules for the rebuild**, which must neither believe those old zones nor let them be collected as orphans.

That is a new protocol and a new stored format in the code that guards last copies, for a bug that loses nothing. It was not built.

| Other option, not built | Why not |
| --- | --- |
| Omit the scrub if two other replicas report no damage | The stale copy may still be the only intact one, and two stale drives would wait as before |

A drive added in that failure domain ends the wait, and so does the original of an old copy.

**Fix.** The drive keeps its id, and is [readmitted with its contents](../stale-drive-readmission.md). Writes resume after 7.8 s at 75% fill.

**Test.** `StaleDriveWaitTest.WritesResumeWithinTenSecondsAtAHighFill`, the former expected failure.
