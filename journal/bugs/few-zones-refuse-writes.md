# Targets with few zones refuse writes below 85% (open)

**Found by** the main job on three targets with 104 zones of 128 MiB.

**Reproduced** in the simulator, with three targets, one range and objects of 31,000 bytes. Each row is one run.

| Zones per target | Live | Overwrites per second | Result |
| --- | --- | --- | --- |
| 104 of 4 MiB | 84.7% | 20 | No refusal |
| 104 of 4 MiB | 85.0% | 200, and 3 MiB every 2 s | 657 writes got 507; the longest wait was 10.9 s |
| 64 of 2 MiB | 81.8% | 20 | 365 writes got 507 |
| 48 of 2 MiB | Below 85% | None | 507 during the fill |

Two independent testers (models) also got 507 at 78 to 84% on real targets of 160 zones, with mixed requests and large writes.

**Cause.** The [floors](../zone-classes.md) and a range's open segments take a number of zones that does not shrink with the target.

**Not fixed.** No change was tried. The floors are what keeps deletes and failovers possible on a full cluster, and
`zone_class_model_test.cc` checks that they suffice. Smaller zones avoid it, and production's targets have 94,000.

**Test.** `FewZonesKnownIssueTest.WritesGet507Below85Percent`, an expected failure.
