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

## A leader that receives no large packets can be elected again

`test_leader_that_misses_packets[large_packets-3]` drops the packets above 1,400 bytes that are sent *to* the leader. It failed once in the CI of 0.4.0,
with a wait of 11.6 s and a limit of 10 s. This is not fixed, and the test is unchanged.

| Seconds after the owner was killed | Event in the logs |
| --- | --- |
| 0.1 | The controller starts the reassignment |
| 0.1 and 2.1 | The two followers' streams to the leader stall (each reaches etcd's read timeout 5 s later) |
| 3.4 | The controllers request a transfer, which times out |
| 4.3 | The leader steps down, because its quorum is not active |
| 5.1 to 6.1 | One stream reconnects, **the same member is elected again**, and etcd commits |
| 6.2 and 8.1 | The streams stall again |
| 9.3 | The member steps down again. The second request for a transfer gets `no leader` |
| 10.7 | The followers answer reads again |
| 11.5 | The new owner serves, after a recovery of 32 ms |

**Cause.** The likely mechanism, without a packet capture: a follower forwards proposals on the TCP stream that carries its acknowledgements, so one large proposal
blocks both. A transfer needs those acknowledgements. The wait therefore ends with etcd's own election, which does not exclude the member that stepped down. Its second term added about 5 s.

**Measurements.** Eight clusters ran at a time on four cores of a busy machine, four with each binary.

| Binary | Runs | Over 10 s | Median of the longest waits | Maximum |
| --- | --- | --- | --- | --- |
| 9e1ae6be, which had passed the CI | 32 | 2 | 6.7 s | 12.3 s |
| 0.4.0, with the same etcd client and supervisor | 32 | 0 | 6.7 s | 8.1 s |

The leader stepped down twice in one of these 64 runs, which waited 10.4 s. In the other failure, the failover took 6.5 s, but five PUTs
had already been timing out for 4 s before the kill, probably for lack of CPU.

**Options, none built.** An earlier transfer needs the same stalled streams. After the second election, the stream stalled about 0.1 s after the first logged commit, which is less than the
supervisor's interval of 500 ms. Keeping the member out of the election needs a change in etcd, or stopping that member.
