# A removed or displaced node stayed ready

**Found by** an independent tester (a model) of upgrades.

**Symptom.** A gateway that was removed during a pause, or whose name another process took, answered 200 to `/_zonestore/ready`, and 503 to requests after the next move of a range.

**Cause.** `Membership` only logged the controller's refusal of its heartbeats, and readiness needed only that a map had once arrived.

**Fix.** Gateways and targets are not ready from that refusal until a heartbeat is accepted, and say why. They do not register again: that would undo the removal of a drained target, and two processes with one name would displace each other.

**Tests.** `test_gateway_removed_during_a_pause_is_not_ready` and `RegistrationTest.RemovedGatewayLearnsOfItsRemoval`.
