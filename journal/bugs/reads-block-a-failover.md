# Reads at a partitioned owner prevented its failover

**Found by** an independent tester (a model) of recovery, on real processes. Version 0.2.0 has it too.

**Symptom.** An owner lost its link to one of three targets while eight clients sent HEAD requests. With 5 ms added in each direction between
the controller and etcd, writes stopped for 3.9 s in one trial, and for over 30 s in two.

**Cause.** Without a healthy segment, each read barrier rewrote the root. The controller reads a root and then swaps it, and kept losing that race.
The simulator's scenario for this case passed, because its nodes are equally far from etcd.

**Fix.** The barrier compares the root's revision and writes another key, so it still passes through etcd's log. Only after a failure does it
update the root, which also detects a lost ownership or a restored etcd. The same three trials now take 2.0, 1.9 and 2.0 s.

**Cost.** One more key in etcd.

**Test.** `ReadOnlyFailoverTest.ReadsDoNotChangeTheRoot`.
