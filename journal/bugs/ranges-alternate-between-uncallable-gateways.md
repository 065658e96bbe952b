# Ranges alternate between gateways that the controller cannot call (open)

**Found by** an independent tester (a model) on real processes. No data is lost.

**Symptom.** A firewall drops the connections that the controllers open to two idle gateways of three. Their heartbeats arrive, so the balancer gives them ranges. Those then alternate between the two for as long as the fault lasts, and all gateways are `up`.

**Cause.** A failed call only sets `has_failed_call`, which the choice of an owner ignores. That choice avoids only the last owner, and the other faulty gateway has the lowest load.

**Not fixed.** Calling `avoid_owner` after an abort changed nothing in an experiment, because `find_stalling_gateways` disregards a majority of the gateways. The scenario's trace shows the alternation.

**Test.** `RangesAlternateBetweenUncallableGateways` in the simulator is the expected failure.
