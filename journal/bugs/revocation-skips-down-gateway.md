# `key remove` did not wait for a gateway that was down, and warned about one that had the revocation

**Found by** `test_resumed_gateway_refuses_a_key_that_was_removed_during_its_pause`, and the warning by an independent tester (a model).

**Symptom.** A paused gateway that the controller had already declared down served the removed key on resuming, in 1 of 3 tries. The command had not warned about it.
My first response was a sleep of 2 s in the test, which hid the bug. It is removed.

**Cause.** A gateway's check is valid for 2 s, but it can be declared down sooner, and the command skipped such gateways. It also accepted only a read of etcd as a confirmation, which a gateway without etcd cannot give.

**Fix.** The command calls every gateway of a status that is newer than the revocation. If one does not confirm, the command waits until each earlier check has expired, and asks for the version of that gateway's log.
It warns unless that version includes the revocation.

**Cost.** A second request for the status. While a gateway is down, each revocation takes 2 to 2.5 s and warns.

**Tests.** The one above, `test_command_outlasts_the_check_of_a_gateway_that_is_down` and `test_command_does_not_warn_about_a_gateway_that_has_asked_its_peers`.
