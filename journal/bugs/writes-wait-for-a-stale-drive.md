# Writes wait while the data of a stale drive is read elsewhere (open)

**Found** in the project's own records, as the cost of [an earlier fix](stale-drive-erased-before-a-scrub.md), and reproduced in the simulator.

**Symptom.** Three targets have one drive of 1,024 zones each, whose commands take up to 100 ms. One returns stale. Writes resume after 4.8 s at 1% fill,
and after 20.2 s at 75%. The wait grows with the data.

**Cause.** Every segment needs the stale drive's failure domain. That drive is erased only once another copy of each segment has been read.

**Attempt.** The target gave the stale drive a new id at once, kept its written zones, and served from the empty ones. The prototype never erased the
written ones, as during a long scrub. Each row is one run with PUTs of 31,000 bytes.

| Data before the fault | Empty zones | First write after | Then |
| --- | --- | --- | --- |
| 75%, never overwritten | About a quarter | 2.8 s | Write 239 got 507 |
| 75%, after 6,000 overwrites | 26 | 3.0 s | Write 23 waited over 10 s |
| 50%, after 6,000 overwrites | 24 | 3.1 s | Write 20 waited over 10 s |

GC frees zones only as they are needed, so a drive in use has few empty ones at any fill, and GC frees none of the kept ones. The attempt was withdrawn.
By reading, it also risks data: a restart takes the id of most zone headers, and treats the other id's zones as destroyed.

| Other option, not built | Why not |
| --- | --- |
| Erase each zone as soon as its segment has been read | It would supply zones at the rate of the scrub, and is the likeliest fix. It needs a format with two identities per drive, which the mount, the witness rule and the rebuild must all understand |
| Omit the scrub if two other replicas report no damage | The stale copy may still be the only intact one, and two stale drives would wait as before |

A drive added in that failure domain ends the wait, and so does the original of an old copy.

**Test.** `StaleDriveKnownIssueTest.WritesWaitUntilAllDataIsRead`, an expected failure. `StaleDriveWaitTest` is the same fault with little data.
