# GC without a down or slow target

## Problem

At 80% to 85% fill, writes [stalled](stalls-under-faults.md) whenever a target was absent for long. Three new copies of a
victim's survivors free only two zones, so that garbage was uncollectable above two thirds live. With one of six domains
paused in the simulator, the other segments' garbage lasted 10 s. GC and writes then stopped until the domain returned.

## Options

| Option | Result |
| --- | --- |
| Two copies, and give up the absent one | [Lost data](simulation.md) when the target returned and two others failed. It then needed a drain |
| The same after a long timeout | Not built. It keeps an exception to P1, and does nothing for an outage of 30 s |
| Keep the old replica, and find records in it by content tag | Not built. A record that recovery dropped can have the same tag and other bytes |
| Compaction inside each target, with unchanged record numbers | Not built. A replica would span zones, which changes the zone format |
| **Keep the old replica, and list it with a bitmap of the moved records** (b63d819) | About one bit per record. The simulator's reset check lost its exemption |

## Results

Longest wait of a write in `high_fill_fault_test.cc`. "Before" is seed 1. "After" includes every change below, and covers
one to five seeds on several commits. Waits of 4 s occur right after the failure of a gateway and a controller.

| Fault | Fill | Before | After |
| --- | --- | --- | --- |
| One of six domains paused for 30 s | 80% | Over 10 s, and 39,777 refusals with 507 | 0.1 to 3.2 s |
| Power loss on two targets, a gateway and a controller, for 12 s | 80% | 9.2 s | 1.5 to 4.2 s |
| The same for 30 s, and both targets return empty | 80% | Not run | 1.5 to 4.2 s |
| A target with 50 to 100 ms per command | 80% | Over 10 s | 1.0 s |
| The same | 83% | Not run | 0.7 to 3.2 s |
| Power loss on all nodes for 7 s, counted from its end | 83% | Not run | 3.3 to 4.2 s |

On 6 gateways and 40 targets on separate machines, saturated at 85%, a lost target and then a domain cut off for 30 s gave
a longest wait of 3.5 s and no 507.

One of eight targets lost for good, with no drain: simulated, 1,024 zones each, 86.5% of the record slots live, random
overwrites in a closed loop. No write waited over 0.72 s. The run was stopped after the last column, so its end is unknown.

| Overwrites, as a share of the objects | 25% | 50% | 75% | 100% | 125% |
| --- | --- | --- | --- | --- | --- |
| Share of the original data replaced (calculated) | 22% | 39% | 53% | 63% | 71% |
| Writes/s | 1,018 | 896 | 712 | 499 | 375 |
| Write amplification | 7.0 | 10.4 | 16.4 | 22.5 | 29.9 |

After the loss of two of twelve targets at 83%, the others tend to 99.6%, so no policy lasts a whole turnover there.

## What failed on the way

| Symptom | Cause | Fix |
| --- | --- | --- |
| After the target's return, repair made under 5 replicas/s | The target was full of origins, and each is free only once all its dependents are repaired | Repair in the order that frees origins: over 100/s |
| It still stopped after a long outage | Repeated GC spreads an origin over many segments, so no order frees a zone per zone used | GC moves one origin's records to three new copies |
| A paused drive stalled writes for 14 s | Most likely, copies that read from it held the batch slots of the healthy drive. A first guess, late detection, changed nothing | A stalled fetch gives up its slot: 0.14 s, together with the new pacing |
| GC stopped with 6% garbage | Its best candidates were all on the lost target's partners, which had zones to spare | Rank candidates by pressure too |
| Those partners stayed emptier, and the other targets filled | GC moved their data to fuller triples, and up to 96 standbys from before the loss all avoided them | Survivors avoid fuller targets, and excess standbys are replaced |
| Without a fault, the status was often degraded on 40 targets | Probably the test for silence: the last reply of a rarely used target is always old | Silence counts from the suspicion, and remote copies are never late. Not measured |

## Admission and repair

These were not measured apart from the rest.

- A refused write lost its position, so under a backlog the longest wait was a matter of chance. The throttle now remembers
  the first attempt's time by key.
- Repair used to fill the cluster to 88% even when it could not finish. That buys little redundancy with the space that
  ingest needs, so it now stops at 80% unless a complete repair ends below 90%.

## The limit for deferral

GC defers a replica only while the victim's description and a bitmap of its records fit in 16 KiB. A unit test moved 32 segments of 16,384
records through the real extent code, and dropped a random tenth of the records in each round. It did not run GC itself.

| Round | Live share of the origins | Largest segment |
| --- | --- | --- |
| 1 to 17 | 90% to 17% | Within the limit |
| 18 | 15% | 17,162 bytes |
| 24 | 8% | 30,102 bytes |

So the limit is reached once about 85% of the data has been replaced during one outage without repair. By calculation, a segment of over
130,000 records exceeds it at once. `LargeSegmentStaysDeferrableWhileAFifthOfItsBackingRecordsAreLive` keeps the first 15 rounds.

The promise of space holds nevertheless. GC still collects such a segment, with three copies, once it is under two thirds live
(`get_utilization`). Until then, its two zones are no more than three copies of its live records would take. A cluster that is at most 85% full
without its largest failure domain therefore loses no space that it was promised. A fuller one loses the benefit of deferral for these segments.
A sparse encoding would only move the limit, and changes the format, so it was not built.

## Open

- Of 1,500 seeds with `--full`, one timed out a delete: six failovers with a lost target used up
  the reserve of an indispensable target. Whether deferral makes that more likely is unknown.
