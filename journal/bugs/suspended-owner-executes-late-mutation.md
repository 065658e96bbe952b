# A suspended owner executes a delayed mutation (open)

**Found in** [the project's own analysis](late-mutation-behind-its-close.md), and reproduced in the simulator.

**Symptom.** The owner's host is suspended for 2 s while no controller runs. A forwarded DELETE is delayed in the network, and its client gives up. After the resumption the
owner acknowledges an append, and the DELETE then removes the trip.

**Cause.** The owner asks a mutation's sender for a confirmation only if its own clock shows a delay of over 250 ms, and that clock has stopped.

| Option | Result |
| --- | --- |
| Detect the suspension from a later stamp | Not built. The append may come from the owner's own client, with no stamp |
| Confirm if the key has changed since the sender's last reading of the owner's clock | Not built. It needs that time for each key, also for missing ones, and a new field in each request |
| Confirm every mutation | Not built. It adds a round trip to every append |

A suspension can also fall between a confirmation and its use, so each option needs the key's lock during that round trip, which ends the pipelining of a key's PUTs.

**Test.** `LateMutationTest.SuspendedOwnerIsKnownToExecuteADelayedMutation`, an expected failure.
