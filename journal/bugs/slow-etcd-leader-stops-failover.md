# An etcd leader with a slow disk stopped all failovers

**Found** by an independent tester (a model) of version 0.3.0.

**Symptom.** Each sync of etcd's leader took 600 ms, and a range's owner was killed. No append succeeded until the delay ended, 28 to 31 s later, although `etcdctl put`
succeeded in 0.9 to 2.2 s. Without a killed owner, writes stopped once their preallocated zones were full.

**Cause.** etcd kept the leader, whose heartbeats were in time. The client cancelled every attempt after 1 s, and a commit took 1.2 s.

**Fix.** [Late attempts continue, clients select the fastest member, and the controllers transfer the leadership](../slow-etcd-members.md). The same reproduction now waits 1.0 to 2.3 s.

**Tests.** `tests/fault/test_etcd_members.py`, `EtcdClientTest` and `EtcdMemberTest`.

## What remains

A transfer needs a follower that has the leader's whole log. If the leader's heartbeats arrive but its entries do not, neither etcd nor a client can replace it:

- With 30% loss each way, one of 24 runs waited 10.3 s. With 20%, the longest was 7.1 s, but 12.2 s with an earlier choice of the successor.
- If the leader's packets above 1,400 bytes are dropped, nothing commits until the fault ends. `net.ipv4.tcp_mtu_probing=1` did not help in the test's network namespace.

Stopping that member ends both. No test is kept for them, because the first is random and the second cannot pass without a change in etcd.
