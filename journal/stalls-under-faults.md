# Write stalls under faults

## Problem

In the [independent check](independent-check.md), writes waited for up to 45 s. `high_fill_fault_test.cc` simulates that
cluster with 512 KiB zones at 80% fill: 200 overwrites of 31 kB per second and one of 3 MiB every 2 s. That replaces 1.2%
of the data per second, and uses the free margin in about 2 s. Without a fault the longest wait is 0.6 s.

## Causes

One seed, with all fixes of this table together. For the first and last row, waits count from the end of the fault.

| Fault | Before | Cause | Fix | After |
| --- | --- | --- | --- | --- |
| Power loss on all nodes | 70 s | Restarted gateways did not know the range count, so each took all the headroom and assumed a smaller reserve. Every target fell to 2 free zones, which survivors may not take | The controller always sends the count. Uncommitted writes are limited to a thread's share | 1.3 s |
| One of a target's two drives pauses | Over 20 s | The target answers probes and reports its faster drive, so each copy waited for its 5 s timeout. Targets also ignored the order of a copy's sources | Targets name slow drives. Copies end early on them, and omit suspected sources | 0.3 s |
| Power loss on two targets, a gateway and a controller, for 12 s | 12.7 s, 691 refusals with 507 | The capacity falls before the live total does (0.994 full), and garbage on the targets that are down is not collectable | No 507 while the totals are provisional | 15.0 s, no 507 |
| No etcd quorum for 8 s | 3.1 s | | | 2.9 s |

A gateway now also repeats a refused piece of a staged body for 10 s. Its gain alone was not measured.

Wrong guesses: that a paused target, the failover of a range that shares segments, or the size of the margin was the
cause. A paused target cost 0.4 s even before, and the margin is unchanged.

The third row gave 9 to 21 s over later seeds and commits. Another wrong guess was that all of this was a limit of
capacity, and the test was disabled for one commit. A trace then showed the free zones falling with no writes: until the
map had the targets down, GC chose their segments, and took 2.4 zones to free two. It now discounts replicas on silent
targets. Load also causes no range changes until 10 s after a target's return, because retries distort it. Together these
took one seed from 21.3 s to 7.3 s; two others gave 8.8 s and 10.7 s. That version discounted every suspected
replica, which caused 615 refusals with 507 beside a slightly slow target, so the target must also be silent for 150 ms.

## Open

[deferred-replicas.md](deferred-replicas.md) follows up on all of these.

- **Two targets down.** About 45% of the segments have a replica there, the garbage of the others lasts for about 5 s, and
  urgent repair takes part of it. Survivors with two copies would give up a replica that is likely to return.
- **83% fill**, one other seed, before the last two fixes: a paused target, gateway and controller gave 16.8 s. A target with
  20 to 40 ms per command gave over 20 s (2 to 7 s at 80%): the log hedges around it, but GC does not. A lower threshold
  for slowness was not tried, because it would make that target's garbage uncollectable too. Four other faults stayed
  below 9 s.
- A refused write loses its position in the queue, so the longest wait under a backlog exceeds the queueing delay.
- On separate machines ([runs 7 and 8](independent-check.md#runs-7-and-8)), writes still waited over 10 s after a total
  power loss and with two targets destroyed.

## Even filling

The controller decides which drives give and receive replicas, because a range has too few segments per drive to judge.
The first version moved 72 replicas during 100 s of overwrites, because placement alone left between 28 and 95 of 256
zones free. Moves now start only while turnover is slow, and the same run makes none. On real processes without load, two
added targets, or a third drive in each, came within 25% of the mean in under 53 s, of which 30 s are the delay.

## Few large zones

Three targets with one file drive each; a failover, a fill, another failover, and a restart of all gateways and targets.

| Zones per target | Reserve | Full at | Failover | Restart | Writes afterwards |
| --- | --- | --- | --- | --- | --- |
| 8 of 1 GiB | 2 | 27% | 0.03 s | 0.8 s | 503 without end: GC cannot take either reserved zone |
| 8 of 1 GiB | 3 (now the minimum) | 14% | 0.04 s | 0.9 s | 507, and they resume 9.7 s after deletes |
| 16 of 16 MiB | 5 | 45% | 0.03 s | 0.5 s | 507, and they resume at once after deletes |

Garbage now counts against 507 only if survivors can be placed. The write amplification of 14 that a small-scale
`large-zones` run had shown did not recur: 16 zones of 32 MiB at 12.5% fill gave 1.09.

## Two failed targets

With two targets killed or paused, the longest wait was 297 ms against a goal of 250, although two hedges of the log
take 50 ms. `target_failure_wait_test.cc` showed 260 ms in virtual time, and its trace and a run on real processes gave these
chains:

| Chain | Fix |
| --- | --- |
| Spares that avoid every pair of targets cannot be placed while targets are down, and the next attempt came up to 30 s later | The pool tests whether placement is possible before it allocates, and needs no long back-off |
| Without a healthy segment, the log sent its records to a suspected target, and waited there for a doubled hedge delay even after a healthy segment was listed | It resends them as soon as one is listed |
| New standbys were listed only after their spares had been allocated, one by one | A stalled log lists them first |
| A read waited 60 ms for each silent replica | It probes the other replicas' targets after 30 ms, and hedges to one that answered |
| In a change of two ranges, one had closed while the other's checkpoint waited 150 ms for a paused target | From the close request on, a checkpoint leaves a target after one unanswered probe, in 30 ms |

No timeout of the log or of reads was shortened, and an unanswered probe alone makes no target suspected for them, so load
causes no earlier hedges. Probing every target at the first suspicion was rejected, because 320 targets make that a burst.

The longest append and GET over 20 simulated trials, in ms, without the last fix. A GET of 123 ms waited for one hedge in each
of two batches.

| Targets x drives | Paused, before | after | Power loss, before | after |
| --- | --- | --- | --- | --- |
| 12 x 2 | 53, 123 | 53, 65 | 77, 122 | 53, 123 |
| 6 x 4 | 137, 64 | 102, 63 | 107, 123 | 95, 65 |
| 6 x 2 | 161, 122 | 139, 88 | 260, 123 | 151, 113 |

In the last row, 12 ranges move to 8 drives, whose active zone slots run out, so appends also wait for Finish commands.

On real processes with 12 cores to themselves, the first four fixes gave at most 195 ms in 20 trials with two paused targets.
That trial led to the fifth; the next longest was 95 ms. With all five, 20 trials each gave at most 87 ms for paused and 25 ms
for killed targets. The old code was not run on those cores. On cores with a load average of 20, the old code had waits of
over 100 ms even before the first fault, so part of the 297 ms was probably scheduling delay.

## Trials on the benchmark shape

At 304a282, with 1 GiB drives and 4,000 appends/s, three clusters shared 32 cores at first, and then two. Two paused targets gave a median of
65 ms and **a maximum of 347 ms**; that trial's logs were not kept. The series for two killed targets and for all roles killed hit
a limit of 300 s that I had set. The series for a gateway that is cut off never had 3 s without a retry on its file drives. On a second machine,
the same load had latencies of several hundred milliseconds on a shared disk.

At bd1dc06, four clusters with 256 MiB drives shared 10 cores. Two paused targets gave at most 110 ms. Two killed targets gave at most
70 ms in 19 trials, and **5.2 s in the first**. The other three clusters were starting and filling on the same cores then, and the
generator's own progress lines came up to 1.7 s late.
