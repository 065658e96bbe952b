# A controller whose link drops large packets completes no failover (open)

**Found** by applying [a gateway's fault](owner-behind-mtu-black-hole.md) to the other roles. It occurs with and without that fix.

**Symptom.** The active controller's link drops packets above 1,400 bytes, and then an owner is killed. Its range stays unassigned for the 30 s of the fault, although two standbys are healthy.
The status is `unavailable`, with `range_unassigned`. Without the second fault, requests succeed.

**Cause.** The controller still hears heartbeats and renews its term, so no rule makes it resign. It logs the reassignment, which never completes. Which large message is lost was not traced.

**Options.** None was built.

| Option | Why not |
| --- | --- |
| Pad the renewal of the term | It tests only the link to etcd, and enlarges every revision of the leader's record |
| Resign when an assignment takes long | A slow etcd or slow gateways would make every controller resign in turn |
| Exchange echoes with nodes, and resign if a standby's succeed | Probably right, but it extends the protocol between controllers, for a rare pair of faults that loses no data |

**Workaround.** Repair the link, or stop that controller.

**Test.** `test_failover_while_controller_link_drops_large_packets` is expected to fail.
