# Failover time and index size

## Problem

A gateway owns 300 million objects, and all must be served again within 1 s of a kill and 2 s of a pause. [figures-of-0.1.0.md](figures-of-0.1.0.md#method) has
the method. All figures below come from one machine at a load average of 45 to 90. Versions were run one after the other, not
alternately, so only large differences mean anything.

## What depended on size

I expected manifests and block directories to be the part that grows. They were not: a range of 10 million objects and about 1,600
segments recovered in at most 0.11 s. Two other things grew.

**The kernel frees a killed process's memory before it closes its sockets.** The controller saw the first refused connection 95 ms after
SIGKILL at 3 million objects, and 459 ms after it at 30 million. At 300 million the 1.2 s heartbeat timeout would have come first. The
gateway now starts an idle process with `clone(CLONE_VM)`, which outlives it and frees the memory afterwards. Detection at 30 million
then took 59, 10 and 16 ms. Huge pages would also shorten the teardown, but only by a factor and only where the host grants them; they
were not tried.

**Background loading competed with recovery.** The faster detection alone gained nothing that clients could see. Ranges that had
recovered started to load all their blocks while other ranges of the same thread were recovering and held requests were reading blocks
on demand. An index of 4 MiB or more now waits 1 s after a failover, which delays its GC and repair by as much.

| Version, 30 million objects | Kill, until every range has answered | Pause |
|---|---|---|
| First | 1.05 s | 1.84 s |
| Sockets close first | 1.15, 1.28, 1.95 s | 2.03 s |
| Also, loading waits 1 s | 0.43, 0.70, 0.99 s | 1.70 s |

## Alternatives

Neither was built. Their times follow from rates measured in the same trials, with 12 surviving threads.

| Recovery | Measured | 30 million objects | 300 million, extrapolated |
|---|---|---|---|
| Blocks on demand | | 0.4 to 1.0 s | About the same |
| Load the whole checkpoint first | Without the delay, 1.7 GB were loaded and counted 3.3 to 8.0 s after a kill | 3.3 to 8.0 s | 30 to 80 s, and at least 15 s on twelve links of 100 MB/s |
| Scan the zones' summaries | Recovery read and replayed 244,000 records in 0.24 s at best, or 1 million/s with its fixed costs | 80 s for 80 million records | 800 s |

## The bulk loader

Loading through S3 at the 30,000 appends/s that one client thread reached would take over seven hours for 800 million chunks. The loader
builds slices of 400,000 entries in separate indexes and concatenates their tables into one run, so nothing is merged and its memory
stays small. One thread builds 10 million objects and 17 million trip chunks in 31 s.

Chunks outside the sample name nonexistent records in real segments. That would make a segment's estimated live bytes many times its
capacity, and the resulting fill would stop repair, so the estimate is now capped at the capacity. With 30 million objects loaded, a
killed target's segments had three replicas again after 23 s, of which 20 s is the restart grace period.

## On 64 machines

One 8-core owner, 12 three-core survivors, 50 one-core targets with file drives, 2 ms round trips; commits df534b9 (3 million) and
396fbd8. Loading 300 million objects took 65 s on 32 machines. One trial each:

| Objects | Fault | Every range has answered | Longest append | Every index loaded | Median tail |
|---|---|---|---|---|---|
| 3 million | Kill | 0.62 s | 0.67 s | 0.8 s | about 7,550 |
| | Pause | 1.49 s | 1.62 s | 1.8 s | about 7,550 |
| 30 million | Pause | 1.66 s | 1.71 s | 4.3 s | not read |
| 300 million | Kill | 0.69 s | 0.70 s | 20.1 s | about 1,050 |
| | Pause | 1.53 s | 1.68 s | 19.8 s | about 5,000 |

The output of the kill at 30 million was lost. The owner had 18.6 to 19.3 GB resident at 300 million. The tails there were below the
bound because the balancer kept moving 500 MB ranges between the owner's threads, every 2 to 4 s, and each move checkpoints and
reloads a range.

With the balancer counting the cost of a reload (89524e0), a second kill at 300 million had every tail between 7,528 and 7,627 records,
and took 0.98 s, with a longest append of 1.03 s. So the full tail leaves no margin below 1 s. The second pause took 1.55 s, but filling
its tails took 36 s, so age-based checkpoints and splits shortened them again. A second kill at 30 million had not ended when the machines
were released.

### Ranges assigned to the dead process

The trial now fills the tails through the owner itself, which takes 12 to 18 s instead of up to 36. On a new set of machines, with
two cores for etcd and the controller, a kill at 300 million took 0.76 s (longest append 0.90 s). Its log showed that 20 of the 32 ranges
were assigned twice. The controller had seen some of the owner's eight threads refuse a connection, and gave their ranges to the
others, because they ranked above the drained survivors. That cost 130 ms. One refusal now marks the whole process down, and an overdue
thread ranks below a drained one. The next kill took 0.53 s (0.75 s), and a pause with a median tail of 7,500 records 1.60 s (1.74 s).
These are single trials, and they differ by more than the 130 ms that the change explains.

## On one machine

One 32-core machine ran the owner, 3 survivors of 4 threads, 12 targets with memory drives, and the client. **Other jobs kept its load
average between 55 and 90**, so the times vary and are pessimistic. Each value is one trial.

| Objects | Index | Fault | Every range has answered | Longest append | Every index loaded |
|---|---|---|---|---|---|
| 3 million | 0.17 GB | Kill | 0.85 s | 0.84 s | 2.3 s |
| | | Pause | 1.93 s | 1.85 s | 4.0 s |
| 30 million | 1.7 GB | Kill | 0.43, 0.70, 0.99 s | 0.49, 0.70, 0.98 s | 3.3, 5.5, 4.4 s |
| | | Pause | 1.70 s | 1.69 s | 6.0 s |
| 30 million in 3 ranges | 1.8 GB | Kill | 0.23 s | 0.28 s | 6.3 s |

The median tail had 7,600 to 7,800 records. The last row (`--ranges 3 --segments-per-range 1000 --rate 800`) has ranges of the size
that 300 million objects give, but tails of 691 to 6,509 records. A pause includes 1.2 s of failure detection.

