# Long waits with two failed targets, and failovers without a fault

## Two paused targets: 347 ms once in 20 trials

Under steady load the simulator never exceeded 98 ms (24 seeds of four faults, 12 targets). So the first guesses were wrong:
standbys that all touch one of the two targets, and a growing hedge delay. The tail appeared once the pause came within 20 ms
of a planned range change. `TwoTargetsFailDuringARangeChange` does that. The rows are cumulative, over 48 seeds with 12 targets.

| Change | Cause | Median | Longest append |
| --- | --- | --- | --- |
| None | | 93 ms | 527 ms |
| A lookup reads its index block itself | It waited for the background load of that block, whose hedge delay is 500 ms | 85 ms | 244 ms |
| The retry delay counts from the start of an attempt | A recovering range holds a request for 80 ms, and the sender then slept for up to 100 ms more | 87 ms | 159 ms |
| A new owner probes every target of a small cluster | The manifest read, the allocation and the first round each found one silent target | 69 ms | 148 ms |

A shorter hedge delay for background reads was the alternative to the first change. It was not built, because it would
suspect targets that merely serve those reads at their low priority.

On real processes (`bench/failover.py`, the benchmark shape, 4,000 appends/s, 32 idle cores), 666a3f3 and 2709980 ran three
series of seven trials, alternately. Few trials meet a range change, so the maxima differ by no more than chance allows.

| | Before: median; maximum of each series | After |
| --- | --- | --- |
| Two paused | 65 ms; 179, 88, 92 | 65 ms; 69, 113, 74 |
| Two killed | 23 ms; 29, 86, 34 | 23 ms; 26, 27, 25 |

## Two killed targets: 5.2 s once

It looked like a timeout of 5 s, and there was one. If GC had reset a segment and one of its targets was silent, a GET got
"absent" twice, waited 5,001 ms for the third replica, and failed. It now asks the owner for new locations at once.

That bug cannot be the cause, because the load generator abandons an attempt after 0.5 s. Recovery's wait for a restarted
witness did not appear in 16 seeds that added a gateway pause to the two crashes. What reproduced such waits at 666a3f3 was
the original condition, other clusters that start on the same cores:

| Two killed, 256 MiB drives, 1,000 appends/s | Trials | Median | Maximum |
| --- | --- | --- | --- |
| 8 cores shared with compilers | 40 | 19 ms | 87 ms |
| 4 such cores, on which two other clusters start repeatedly | 35 | 473 ms | 8.4 s |

The long waits were 3.2, 3.4, 4.8, 5.1, 7.2, 7.4 and 8.4 s, so they cluster at no timeout. There was no failover and no stalled
range. In the one episode that I examined, appends continued at a fifth of the offered rate while the backlog grew.

## Failovers without a fault

| Symptom | Change | Before | After |
| --- | --- | --- | --- |
| 32 readers saturate a simulated link of 20 MB/s | `ReadWindow` keeps the latency of reads near 50 ms | A failover, a failed GET, 14 MB/s | No failover in 12 seeds, over 18 MB/s |
| A range opens among 640 targets, at 1,000 packets/s | The restore check has 64 requests in flight. A search for unlisted replicas needs a failed replica | A failover, also with either change alone | None |
| `degraded` at saturation, 24 targets at 85%, polled for 60 s | A planned change of under 3 s in a fully replicated cluster is no problem | 13 of 482 samples, all `range_in_transition` | 0 of 427 |

- The window first started at 8 MiB. Hedges tripled that first burst and still caused a failover, so it starts at 2 MiB.
- With `tc` at 800 Mbit/s and a deep queue, real processes did not fail over even before the change. With 128 readers the
  longest wait fell from 30 s to 2.6 s, and the rate rose from 73 to 99 MB/s. That is one run each, with the 8 MiB start.
- One stream on loopback read 2.56, 1.91 and 2.56 GB/s before these changes, and 2.42, 2.11 and 2.39 GB/s after.
- The search was a surprise. The restore check's burst made all three replicas of the manifest seem silent, and the reader
  then asked all 640 targets for others.
- A planned change could skip the restore check, which would save its packets and not only spread them. But an OpenRange
  request that is delayed across a restore of etcd would then serve stale data.
- Open: the first range of a new cluster is assigned again if the targets need over 7 s to start. That delays nothing, but
  counts as a failover.

## A killed gateway that no peer reports

With 192 gateway threads and 320 targets, each thread sends a heartbeat every 587 ms, so `ScaleTest` missed its 500 ms and had
been given a peer's report. The controller now spaces the heartbeats of a gateway's threads evenly. One of four is always due
within 147 ms, and its refused probe takes down all four. The original check passes at the same heartbeat rate. Of 12 kills at
different times, two missed the limit before and none does now. A gateway with one thread gains nothing.

A pending call to each gateway would notice a kill at once. It was not built, because its pongs cost two packets per second
and gateway.

## The drain of a zero-copy connection

It had no deadline. At a deadline the socket can be closed, but the memory cannot be reused: a paused peer on the same host
can still read it. A short deadline would therefore leak memory at every long pause and every dead host. At 20 minutes, TCP has
already reported a dead host, which frees the memory.

## Two bugs that the new timing exposed

- A write that had waited out a failover while recording its bucket was then shed as a new request.
- Seed 2457 at 2709980: one child of a split never recorded its epoch, and a sibling reset an index segment that only it
  needed. The rebuild rejected the parent's manifest for that missing segment, and refused. It now reads the child's blocks
  instead. The fix was verified at that commit, and has no scripted scenario.

## The tests on two cores

At 666a3f3, on two cores shared with compilers, nothing failed: the unit tests took 85 s, the fault and audit tests 625 s, and the
integration tests 811 s without those of the packages. Sampled memory peaked at 12 GiB.
