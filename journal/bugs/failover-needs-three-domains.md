# Reads stop after a failover with two usable failure domains (open)

**Found by** an independent tester (a model) of the core, on real processes.

**Symptom.** With three targets, one target and the owner gateway are killed 5 s after the last write. GET answers 503 until the target
returns, although every write has three copies. If the faults come 45 s after the write, GET succeeds. Nothing is lost.

**Cause.** Only a later record reports an LSN as committed. With one silent replica, `choose_location` cannot tell the log's last record from
one with two copies, so recovery must rewrite it before a read may see it, and that needs three domains. An idle range writes its
checkpoint after `max_tail_age`, 30 s.

**Not fixed.** No change was tried. A record that announces the commit when a range becomes idle would shorten the 30 s, but a range under load
always has such a last record. Serving it from two copies would let a read see data that two more faults can remove. The complete fix is a
read-only state that refuses only the keys of the undecided records, which is a change of the recovery protocol.

**Test.** `ThreeDomainKnownIssueTest.FailoverWithTwoDomainsStopsReads`, an expected failure. It also checks that the object is whole once the target is back.
