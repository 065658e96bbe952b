# A gateway whose link was just repaired took the ranges of a healthy owner

**Found** as a lead in a fault run after [the fix for MTU black holes](owner-behind-mtu-black-hole.md), which caused it, before the release.

**Symptom.** Of two gateways, the one without ranges lost packets above 1,400 bytes for 2 to 7 s. After 6 of 15 such faults it voted the healthy owner out, and got its range. All six had lasted 2.5 to 3.3 s.

**Cause.** The gateway checked its own link only after the fourth failed echo. If the fault had ended by then, the targets answered, and the owner was blamed.
TCP's backoff widens that window: the connection to the owner stays stalled until the next retransmission.

**Fix.** It also checks its link after the first failed echo, and does not vote for 5 s after a failed check. None of 44 faults then caused a vote.

**First attempt.** The earlier check, with six failed echoes in place of four. None of 12 faults caused a vote, but `test_owner_whose_link_drops_large_packets` took 8.7 to 9.0 s, too close to the bound of 10 s. It now takes 6.0 to 6.4 s.

**Cost.** One failed echo, not four, now causes an echo to each of at most 16 targets. One failed check delays a justified vote by 5 s.

**Plain packet loss** between all nodes but etcd, with two gateways, 40 s for each rate. Before this fix, the echoes caused no vote at 2, 5, 10 or 20%. With the first attempt they caused two, at 20%.
Failed probes, which predate the echoes, caused 3, 0 and 7 votes at 5, 10 and 20%: with two gateways, one probe that waits 600 ms for a retransmission is a majority. That was left unchanged.

**Test.** `LargePacketMonitorTest.ReportsNothingAfterItsOwnLinkIsRepaired`.
