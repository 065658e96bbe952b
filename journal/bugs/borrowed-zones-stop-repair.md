# After a target returned at 85% full, GC and repair stopped

**Found by** `MaintenanceScenarioTest.LostDomainReturnsAndSurvivorsRegainThreeCopies`, with its default seed, during the work on [slow reads](slow-reads-stop-gc.md). **Open:** no fix has been tried.

**Symptom.** 8 targets of 256 zones were 85% full, and one returned after an outage with overwrites. 30 s later, 60 segments still lacked a replica, and nothing had been written for about 20 s. Other runs need under 6 s.

**What the trace shows.** Within 2 s of the return, GC borrowed 184 segments. Three targets fell to 3 free zones, the floor of `ZONE_CLASS_RECLAIM`, and stayed there.
Both gateways then asked those three for zones in a loop, and got about 1,500 refusals per second. Releases were still committed, but reset no zone.
No drive counted as slow and no copy was hedged, so the new reads seem only to have changed the schedule.

**Probable cause, by reading.** `borrow_segment` assumes that an evacuation gives each of its targets a zone back. That does not hold if the victim's replica stays as a backing replica, or if the target is a substitute.

**No test shows it.** The run was deterministic, but any change of the schedule ends it, even one more request for the status. Seeds 1 to 5 passed with the same code, and 24 runs passed without the new reads.
A test needs three targets at that floor whose victims are backing replicas.
