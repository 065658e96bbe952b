# Two clocks that were ahead, among 12, expired new objects

**Found by** an independent tester (a model) of the fixes to requests.

**Symptom.** With three or four failure domains, targets in two of them and the owner jumped ahead. All 50 new objects expired within 15 s.

**Cause.** A domain's time was the latest of its targets' readings, so one host falsified it.

**Fix.** It is their median.

**Cost.** That reading is older, by up to half of a heartbeat interval.

**Limit.** The promise covers one host. Two can still be half of the targets in half of the domains of a small cluster. By reading, the
[query of targets](suspended-owner-dates-writes-early.md) can still take a write's date from two of them, which only postpones its expiry.

**Test.** `NineTargetClockSkewTest`.
