# Without etcd's majority, one stopped target of three stops all reads (a limit)

**Found by** an independent tester (a model) of etcd's identity.

**Symptom.** With three targets, every GET got 503 from a target's restart until etcd's majority returned. Nothing was lost. With six targets, and with three whose preallocated zones were full, reads continued.

**Cause.** Before it answers, an owner confirms that it has no successor: by three replicas of an open log segment, or by etcd. A restarted target cannot register without etcd.

**Not fixed.** Two replicas cannot rule out that a new owner has sealed the third, since recovery must work with one. An answer could then be stale, so the refusal stays.

**Test.** `test_reads_continue_without_etcd_quorum_and_one_of_three_targets` is the expected failure.
