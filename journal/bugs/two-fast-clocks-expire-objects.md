# Two clocks that were ahead, among 12, expired new objects

**Found by** an independent tester (a model) of the fixes to requests.

**Symptom.** With three or four failure domains, targets in two of them and the owner jumped ahead. All 50 new objects expired within 15 s.

**Cause.** A domain's time was the latest of its targets' readings, so one host falsified it.

**Fix.** It is their median. At first both medians were the upper one, which for two targets is still the latest reading. That was found by reading the code, and
reproduced in the simulator with three domains of two targets, and with four of one. Now each domain contributes both of its middle readings, and a tie takes the earlier time.

| Rejected option | Reason |
| --- | --- |
| The lower median of each domain | With three domains of two targets, two clocks that are behind would date writes early |
| Clamp the result between the third earliest and the third latest target | One host that runs all but two targets would set it |

**Cost.** That reading is older, by up to a heartbeat interval. If exactly half of the domains are behind, and the owner too, its writes are now dated early. Before, half that were ahead expired every object.

**Limit.** The promise covers one host. Two targets that are ahead still decide if only three are up, and two that are behind if three or four domains are up and some have a single target. By reading, the
[query of targets](suspended-owner-dates-writes-early.md) can still take a write's date from two of them, which only postpones its expiry.

**Tests.** `NineTargetClockSkewTest`, `SixTargetClockSkewTest` and `FourDomainClockSkewTest`.
