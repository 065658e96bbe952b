# The controllers' compaction aborted their own load of the roots

**Found** by an independent reviewer (a model) of version 0.3.0.

**Symptom.** etcd's file was above 80% of its quota, each call took 20 ms, and there were 2,304 ranges. After the active controller was killed, no standby took over within 48 s.
Each load failed with "required revision has been compacted".

**Cause.** Above 80%, the controllers compacted every second, to the revision of the previous second. The load read one revision in 72 pages, each of which was a Raft commit.
The share is that of the file, which a compaction does not shrink, so the state lasted until a defragmentation.

**Fix.** At least 10 s of history always remain. The faster compaction is deleted, rather than tied to the size in use: it saved at most 20 s of writes.
Only the first page is a commit. The others have 256 entries, and name the first one's revision, so they cannot be stale. That makes 10 calls.

**Tests.** `test_nearly_full_etcd_keeps_its_recent_history`, and `EtcdCoordinatorTest.OrdersReadsInTheRaftLogWithoutANewRevision`.
