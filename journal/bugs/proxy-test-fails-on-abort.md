# `test_proxies_avoid_gateway_that_reaches_no_controller_and_no_target` failed now and then

**Found by** the integration stage, once, on an overloaded machine.

**Symptom.** A request raised `RemoteDisconnected` while the test was waiting for the proxy to avoid the partitioned gateway.

**Cause.** By the configuration, not by a trace: HAProxy aborts a request that is in progress when it marks a gateway as down. The wait repeated its round after an error status, but not after that.

**Fix.** An aborted request also repeats the round. The test still needs six consecutive answers from the connected gateway, within the same timeout.
