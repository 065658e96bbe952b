# A hung drive blocked a failover

**Found by** an independent tester (a model) of the core.

**How it showed.** One drive of a trip hung, and a second target and the owner were killed. With four targets, appends failed for as long as it hung. With five or six, they waited 18 s.

**Cause.** The hung drive's target listed the last record from its memory, and so became a source of that record's rewrite. A destination prefers its own drives and waits for them without a limit,
and waits 3 s for a peer. Every attempt had the same sources.

**Fix.** After a timeout, recovery tries each source alone, without the suspected ones, and then all again. The append then waited 1.2 s with five targets of two drives, and 6.4 s with six of one, in one run each.

**Rejected.** Refusing reads of a stalled drive: a very slow drive with the only copy could then never supply it. Only omitting suspected sources: the gateway need not have learned of the stall.

**Test.** `HungSourceTest`. Its cases with four targets failed before.
