# Coded segments were not repaired if the domains outside them were full

**Found by** an independent tester (a model) of erasure coding.

**How it showed.** Six large and two small targets held 4+2 data, at 23% fill. After the loss of a large one, repair filled the small ones and stopped. Two more failures made 27 to 64 of 160 objects unreadable.

**Cause.** A segment was rewritten with a narrower scheme only if no other failure domain existed. A full one counted as available.

**Fix.** It is also rewritten once it has had no destination for 5 s, if three domains have zones for its data, and the live data takes at most 90% of the capacity. A segment with one copy left ignores the last condition.
The tester's cluster was then fully redundant at its first check, 10 s after the loss.

**A wrong attempt** used `must_postpone_repair()` for the last condition. It passed the simulated test, and left 16 segments unrepaired on real processes: the usable capacity assumes the present width,
so that cluster counted as 100% full.

**Cost.** The rewritten data takes more space, such as 1.67 instead of 1.5 times its size for 3+2.

**Test.** `CodedSegmentTest.MovesTheLiveRecordsOfASegmentWhoseSpareDomainsAreFull`.
