# The supply of log segments

## Problem

With 4 MiB zones a range fills a log segment every 40 ms. etcd took 5 to 6% of the main job's CPU, and one busy range stopped at 5,400 appends/s.
The first guess was that batches were too small. The event counters showed another cause: three of four standbys were discarded unused.
Under load some target is at its data floor for milliseconds at a time. The pool then counted its standbys as unusable, listed a whole batch, and retired the excess.

## Changes

| Change | Reason |
| --- | --- |
| A batch ignores the data and overflow floors. If no standby can get a zone, three are added | A momentary floor no longer replaces the pool |
| A batch lasts a second, not 0.4 s. A decaying count estimates the rate | Fewer CASes, and no sampling window |
| A standby leaves after four batches | One rule instead of two bounds |
| The removal of an unwritten segment waits for the next CAS | Each refused reservation had cost one |
| Zones are reserved one hedge delay ahead, not 10 ms | A busy thread needs longer than 10 ms for a round trip |
| Replies mark full drives, and their standbys rank last | A standby's drive is fixed before its zone is. With ten free zones on four drives, a third of the reservations failed |

## Results

`fleet` in a closed loop for 6 s: eight server cores, six targets with four memory drives of 768 MiB, no PGO, and a host that ran other work on its other cores.
Counts are from `zonestore_events_total`, per 1,000 appends, which fill 16.5 segments. Runs before and after alternated.

| Six threads, 85% full | Root CASes | Discarded standbys | etcd, µs per append | Appends/s |
| --- | --- | --- | --- | --- |
| Before | 6.7, 5.6, 6.7 | 53, 41, 54 | 27, 22, 26 | 11,782, 12,493, 11,648 |
| After | 1.9, 2.1, 1.5 | 0.9, 7.4, 1.0 | 14, 138, 10 | 12,330, 2,651, 13,311 |
| The first four changes alone, one earlier run | 1.7 | 1.0 | 11 | 11,967 |
| After, with the later GC and request path, one run | 0.9 | 0.2 | 8 | 15,698 |

The second run after the changes had a wait of 14 s, at about the time when the host ran out of memory. The builds also differ in the S3 front end,
so only the counts and etcd's time are this change's gain. Calculated from the counts, the log's allocations, reservations, seals and resets fell
from about 0.6 to 0.16 calls per append.

| One range, 40% full, one run each | Root CASes | Failed reservations | Writes that waited for a reservation | Appends/s |
| --- | --- | --- | --- | --- |
| Before | 6.1 | 8.6 | 624 | 5,388 |
| The first four changes | 1.5 | 9.6 | 275 | 6,297 |
| All six | 2.1 | 5.3 | 16 | 6,305 |
| With the later GC and request path | 0.8 | 0.8 | 3 | 6,867 |

That one thread also served every client, and its core was the limit. A range behind other gateways was not measured.

## Not built

- One message per target for a batch of standbys. Its requests already start in one loop iteration, and they are 0.05 calls per append.
- Batched reservations. They would hold zones earlier, which raised write amplification ([zone-classes.md](zone-classes.md)).
- Rarer checkpoints. They are half of the remaining CASes, but the tail's bound limits a failover's work.
- One listing for a series of segments. It needs a new fencing rule at the targets, and with 1 GiB zones a range fills one segment a minute.

## Limits

Standbys last one to two seconds at up to 48 segments/s, and a lost CAS takes its timeout. In a simulated etcd outage of 0.8 s, writes therefore waited once in four trials.
With many small targets at their floors, standbys are still listed on demand ([small-targets.md](small-targets.md)).
