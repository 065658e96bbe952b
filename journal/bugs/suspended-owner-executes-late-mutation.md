# A suspended owner executed a delayed mutation

**Found in** [the project's own analysis](late-mutation-behind-its-close.md), and reproduced in the simulator.

**Symptom.** The owner's host is suspended for 2 s while no controller runs. A forwarded DELETE is delayed in the network, and its client gives up. After the resumption the
owner acknowledges an append, and the DELETE then removes the trip.

**Cause.** The owner asked a mutation's sender for a confirmation only if its own clock showed a delay of over 250 ms, and that clock had stopped.

**Fix.** A stopped clock still orders events. The stamp now also gives the latest reading that the sender has had from the owner. If another mutation of the key has joined the
key's queue since that reading, this one takes its own position, and is then confirmed. Its client therefore still waited after every earlier mutation had begun, whatever the delays.
The owner keeps those times in 16,384 slots by a hash of the key, which covers missing keys too. They start at the epoch's first mutation, which covers earlier owners.

| Rejected option | Reason |
| --- | --- |
| Detect the suspension from a later stamp | The append may come from the owner's own client, with no stamp |
| Compare with the stamp's extrapolated time | It is ahead after an earlier suspension |
| Confirm every mutation | A round trip for every append |

**Wrong guess.** Holding the position during a confirmation was thought to end the pipelining of a key's PUTs. Their confirmations overlap.

**Cost.** 128 KiB for each range, and a round trip for such a mutation. If its sender has failed, the key waits for up to 1 s. The field is the high half of what 0.2.0 takes for the sequence number.
These are three alternating runs with three gateways and memory drives, on a heavily loaded machine. Every request succeeded.

| Workload | Before | After |
| --- | --- | --- |
| Gateway CPU seconds for `bench fleet --appends-only`, 6 s at 5,000/s | 6.57, 6.14, 6.30 | 6.91, 6.33, 6.27 |
| The same for 24,000 PUTs of one key from 48 connections | 2.58, 2.47, 2.51 | 2.85, 3.34, 2.85 |
| Those PUTs per second | 4,284, 4,618, 3,840 | 4,187, 3,348, 3,926 |

**Tests.** `LateMutationTest.SuspendedOwnerRefusesADelayedMutation` and `OwnerRefusesAMutationThatIsDelayedAsLongAsItsEarlierSuspension`. No real host was suspended.
