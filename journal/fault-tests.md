# Fault tests on real processes

## Partitions on loopback

`cluster up` puts every node on 127.0.0.1, so addresses cannot tell nodes apart. A namespace per node would need a second
launcher, and ports alone do not identify who opened a connection. Instead the whole cluster runs in one namespace, each
node has its own group id, and nftables copies that id to the connection's mark. Any directed pair can then be cut.

## What the first runs found

| Symptom | Cause | Fix |
| --- | --- | --- |
| Reads failed 5 s after etcd lost its quorum | Writes filled the last standby, which left no segment for the read barrier | The last full segment stays unsealed, for barriers only |
| `cluster start` of an etcd member failed | It kept retrying a promotion that had succeeded | It checks whether the member is still a learner |
| `status --json` was not JSON | A warning went to standard output | Commands log to standard error |

## Two paused targets

`bench/failover.py` gave longest waits of either 60 ms or 400 to 500 ms. The first guess was the busy disk, but memory
drives gave the same. Every long wait coincided with a planned range change: the closing range's checkpoint waited for
its full 400 ms append timeout. That append now ends as soon as its target stops answering probes.

| 12 targets, memory drives, 500 appends/s, a busy machine | Trials | Median | Maximum |
| --- | --- | --- | --- |
| Before | 10 | 232 ms | 515 ms |
| After | 12 | 134 ms | 196 ms |

## Losing one of eight domains at 85% fill

New data and GC survivors get three copies, and replace data that has two. At constant user bytes the survivors head for
97%. Well before that, GC runs out of victims: three eighths of the segments have two copies, and collecting one gains
nothing until it is a third dead.

| Cluster: 8 targets, 1 MiB zones | Share of the live bytes written at the full rate after the loss | Afterwards |
| --- | --- | --- |
| 256 MiB drives, 64 KiB chunks | 10% | 507, at a live fraction of 0.88 |
| 256 MiB drives, 16 KiB chunks | 6% | Throttled, then no write succeeds |
| 512 MiB drives, 16 KiB chunks | 16% | A fifth of the rate, at a live fraction of 0.905 |

A wrong guess: the second case stalls after 20 s, which is also when repair starts, so repair seemed to take the space.
Lowering the repair ceiling by the reserves changed nothing (a stall after 18 s, against 21 s).

The fix writes the survivors of a two-copy victim with two copies: see [garbage-collection.md](garbage-collection.md).

The test first used the first row and wrote about half of the live bytes. That cannot pass: 15 chunks fill a zone, so the
live data alone would need 97% of the zones. It now uses the second row and writes a sixth, which is less strict.

The test of gateway faults at 85% first offered 200 appends/s. File drives on a busy disk sustained less than that in this
geometry, so it measured the machine. It now uses a closed loop, which saturates GC everywhere.

## Thirty minutes at saturation

At d0b51a5, 3 gateways and 6 targets with memory drives shared 4 cores of a busy machine, under a closed loop of 256 appends at 85%
full. In 1,800 s they wrote 305 GB with no error and no failover. The longest wait was 4.9 s. The balancer made 214 planned range
changes, which is more than a steady load should cause.

## Open: two intermittent failures

The stage passed twice, at 36fc977 and 70cb6e4. Two more runs each failed one test. They had an uncommitted refactoring, with which 600
simulator seeds had identical traces. Neither cause is established.

- **`test_rolled_back_drives`, paused variant,** on a loaded host. The rolled-back target logged no stale drive, and health was `ok` 1.5 s
  after its restart. When the test then killed the other two targets, five objects of one segment were unreadable, so they had only two copies.
  After those targets returned, four were readable again, and the load had deleted the fifth. The likely cause is that health did not wait for a
  [restarted target's zone reports](verified-replicas.md), which a simulated scenario reproduces.
- **`test_one_replacement_relieves_cluster_that_is_full_after_losing_two_targets`.** One write did not succeed within 10 s after the replacement.
  [zone-classes.md](zone-classes.md#the-intermittent-test-with-one-replacement) has the cause.

For 0.3.0, both variants of both tests passed five consecutive runs on 32 cores with a load average of about 90. So few runs cannot exclude a rare failure.
