# A restart of targets evicted kept trips that were within their budget

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Ten kept trips took 0.3% of the capacity. After all targets had restarted one by one, six were gone. A rolling restart evicted trips that took 0.85%.

**Cause.** The budget was 1% of the targets that were up at that moment.

**Fix.** The controller marks the capacity as provisional while a target is down or unknown, a drive is waiting, or a lost target's data is not yet repaired. Each gateway then retains its last exact budget, and the controller [adds the absent drives](outage-lifts-kept-trip-limit.md) to its own.

**Rejected.** Counting the last reported capacity of down targets, in the wrong belief that a new controller has no such report. Using `is_provisional`: any range that moves sets it, which in a large cluster is most of the time.

**Test.** `KeptTripEvictionTest.OutageOfTargetsEvictsNothing`.
