# Concurrent LISTs made a range fail over

**Found by** an independent tester (a model) of the S3 clients, as a lead.

**Symptom.** 1,000 clients that each listed 1,000 common prefixes once per second caused two failovers in 30 s, and an unrelated trip got 70 appends through.

**Cause.** The owner ran all received listings in one iteration of its event loop, and missed its heartbeats.

**Fix.** A range runs them in turn, as steps of background work. The same case then had no failover and 550 appends, of which none waited over 0.03 s.

**Cost.** In those single runs on a loaded machine, the number of listings fell from 14,430 to 12,366.

**Test.** `BoundedScanTest.BurstOfListingsYields`.
