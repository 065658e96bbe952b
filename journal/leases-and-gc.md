# Read leases and GC's choice of victims

## Problem

0c42c9b9 made GC spare the segments that [the download of a deleted version](bugs/overwrite-aborts-download.md) has yet to read. In three alternating runs on an idle machine,
write amplification (WA) at 85% then was 4.96 instead of 2.51 at 2,000 appends/s, and 3.62 instead of 2.20 at 10,000/s. The peak fell from 20,664 to 18,058.

**Cause.** A reader does not tell the owner when it ends, so the lease of a GET of 3 ms lasts 10 s. A trip that was deleted within 10 s of any read thus counted as being downloaded.
A segment holds chunks of dozens of trips, so that described most segments with new garbage, which are the best victims. GC copied the others, whatever they cost, until the pressure reached 0.275.
The lower the rate, the lower the usual pressure, and the larger the loss.

## Options

| Option | Assessment |
| --- | --- |
| Revert | Downloads of deleted objects would again end as soon as GC needs any zone |
| Each reader ends its lease with a request | One more request per GET, a count of readers per version, and a message that older owners take for a renewal |
| **Only a renewed lease restricts GC; the first renewal comes after 200 ms instead of 2 s** | Chosen. Short reads send nothing more. A GET is protected as in 0.3.0 during its first 200 ms |

## Measurements

`WriteAmplificationTest` overwrites hot objects with and without a completed GET before each overwrite. WA is 1.18 without reads. With them it was 1.70, and is now 1.31.
The rest comes from dead segments, which any lease keeps at a low pressure, as in 0.3.0.

The test's first two versions passed with the defect. If every object is read, all victims are spared alike. On a target of 128 zones the pressure is above 0.275 whenever GC runs.

Single runs of the main job on a loaded machine, with 8 server cores and 12 GiB, in phases of 3 s after a saturating warm-up:

| WA | At 2,000/s | Three phases at 5,000/s |
| --- | --- | --- |
| 2de02592, before the defect | 1.82 | 2.58, 2.34, 2.62 |
| With the defect | 2.84 | 2.81, 2.43, 2.61 |
| Its change of GC reverted | 1.85 | 2.42, 2.40, 2.29 |
| **Only renewed leases** | 1.88 | 2.48, 2.48, 2.44 |
| That, and no lease keeps a dead segment once GC copies | 1.91 | 2.32, 2.48, 2.33 |

These runs are noisy. With 24 GiB, the first phase had 4.03 with the defect, 3.12 with the revert and 3.23 with the fix.

Three alternating runs of the fix and of 0.3.0, on an idle machine:

| WA | 0.3.0 | With the fix |
| --- | --- | --- |
| At 2,000/s | 2.42, 2.22, 1.89 | 2.7, 2.4, 2.2 |
| At 10,000/s | 2.34, 2.33, 2.19 | 2.3, 2.2, 2.3 |
