# Repeated stalls of other nodes made the controller resign

**Found by** an independent tester (a model) of the [check for large packets](controller-behind-mtu-black-hole.md), which causes it.

**Symptom.** While all etcd members stalled for 1.7 s of every 1.8 s (2 of 5 runs), or two targets likewise (2 of 3), the controller resigned and logged "check the MTU". The one measured change of the controller took 90 ms, and no wait was traced to it.

**Cause.** The check compares two successive requests, so a stall that ends between them looks like a lost large packet. The failure's duration keeps growing while the next round waits.

**Not fixed in 0.3.0.** Requiring more completed rounds would delay the resignation after a real fault, which already takes half of the 10 s. It was not tried. The check stays, because without it that fault stops all failovers.

**Test.** `ResignationTest.ControllerKeepsItsTermDuringStallsOfEtcd` is the expected failure.

## Fixed in 0.4.0

The [failure detector of 0.4.0](../link-failure-detector.md) has one size of probe, and a stalled node fails it for the standbys too. `ControllerKeepsItsTermDuringStallsOfEtcd` passes.
