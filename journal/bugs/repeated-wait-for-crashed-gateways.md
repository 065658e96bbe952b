# After most gateways had crashed, every later failover waited 5 s

**Found by** a developer (a model), who read the code to explain waits of 5.9 s and 14.0 s after [the crash of eight of nine gateways](controller-keeps-term-without-nodes.md).

**Cause.** While four fifths of the gateway threads are absent, and the others would get over 16 ranges each, a thread gets only its usual share for 5 s.
That keeps the first gateway of a general restart from receiving every range, and matches the 5.9 s. But the wait began again whenever no range lacked
an owner. A range that the loaded survivor then aborted or closed had no owner for another 5 s. The logs of the 14.0 s run were not examined, so this is only
its likely cause.

**Fix.** The start of the wait is kept for as long as most threads are absent. It still begins again after a time without any gateway.

**Test.** `GatewayOutageTest.RangesWaitOnlyOnceForTheCrashedGateways`.
