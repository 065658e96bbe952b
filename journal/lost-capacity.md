# Targets lost for good at high fill

## Problem

On [separate machines](independent-check.md#runs-9-to-16), two of twelve targets were destroyed at 80 to 83% fill. Writes
then waited for over 60 s, and one empty replacement did not help. After the loss of one of eight domains at 85%, ingest
nearly stopped before one turnover.

All figures are single runs. "Simulated" is the shape of `high_fill_fault_test.cc` with 200 overwrites/s, in which two
targets and a gateway are destroyed. Its 16 objects per zone and 384 zones per target make it full at 90 to 91%.

| Run | Fill | Overwrites in key order | Drive latency | One target is replaced after |
| --- | --- | --- | --- | --- |
| A | 83% | 80% | 2 ms | 50 s, just as the cluster becomes full |
| B | 81% | 40% | 8 ms | 40 s. Repair then ends at 88% |
| C | 83% | 80% | 2 ms | 80 s |

## Causes

| Cause | Fix | Simulated, before and after this fix |
| --- | --- | --- |
| 1. Once the target was back, or repair had space, GC wrote three copies again. That made garbage in segments with a lost replica uncollectable above two thirds live, so a replacement *reduced* the collectable space | GC always defers a lost or draining replica | A: longest wait 15.5 s, and 507s at 85% fill 20 s after the replacement; then 10.1 s and none. B: 17.1 s, then 16.2 s |
| 2. A write needs three targets, so an empty one takes at most a third of it, and GC freed the other two thirds at a cost of ten copies each. The controller starts no moves during fast turnover or while a segment awaits repair | Gateways move replicas from targets that are short of zones | A: 10.1 s, then 5.9 s. In the 5 s after the replacement, 202 and then 312 writes/s. GC copies per write in the next 5 s: 9.9, then 3.7 |
| 3. The status was 507 only on a thread that admitted nothing for a second. A cluster that sustained half the rate answered 503 while its backlog grew without bound | 507 for a write that is 5 s old while capacity is missing; after a 507, a full cluster waits only 250 ms | C: 503s in all but two intervals of 5 s while full; then none after the first interval |
| 4. Open survivor segments held 1% of the capacity, when 0.2 to 1.5% was garbage | Fewer of them while garbage is scarce | B: 145 writes/s and 15.9 s; then 195 and 6.3 s, with no 507. Remote copies rose from 10% to 18% |
| 5. Repair "up to 80%" read a total that lags by seconds. On real processes with 128 zones per target, it filled the whole replacement in 2 s, to 86% | Each range gets an allowance per scan | The process test got no lasting relief; now it passes |

Wrong guesses: that `lacks_repair_space` was in the way (repair frees nothing on the full targets, and in B it causes the
slowdown), and that admission misjudges one empty target (it computes what can be placed, correctly).

What failed on the way:

- Each thread decided on 507 alone, at an age of 6 s. The threads switched up to 15 s apart, and C had a wait of 10.0 s.
  With the flag in heartbeats, an age of 5 s and fix 4, it has 3.5 s.
- The wait of 250 ms first applied whenever capacity was missing. A client that sent its backlog after the replacement then
  renewed that state, and got 507s for 25 s at 88% fill. It now needs a full cluster.
- A write that got 507 left its arrival time behind. A new write to that key inherited an age of 6 s, and got 507 three seconds after
  the replacement. A 507 now removes the entry.
- Moves first depended only on the difference in free zones. Five then occurred in a scenario without any fault, so they now
  need missing capacity too.

On real processes with the machines' shape (memory drives, a loaded host, `fleet` at 700 appends/s and 82%), the generator
repeats a write that got 507, so it builds a backlog. One target was replaced after 60 s.

| Appends/s after the replacement | 0 to 5 s | to 10 s | to 15 s | Delay of the schedule after 35 s |
| --- | --- | --- | --- | --- |
| Before | 181 | 360 | 573 | 21 s |
| After | 484 | 1,310 | 1,951 | 0.1 s |

In both, writes waited up to 7 s before the first 507, at 92% fill.

## One of eight domains at 85%

Three copies of the user data need 97.1% of the other seven domains.

| Share of their capacity | 4 MiB zones, 1,024 per target (measured shape) | 1 GiB zones, 5,500 segments per range (calculated) |
| --- | --- | --- |
| With record headers and unusable zone ends | 98.7%: a zone holds 63 chunks | About 97.5% |
| Reserve | 1.5% | 0.3% |
| Open segments and checkpoints | About 1% | 0.1% |
| Left for garbage | None: 101% | About 2% |

A chunk-counting model with 0.5% of the zones free, cost-benefit victims and one survivor stream gives these write
amplifications (WA). It does not sort survivors.

| Live share | `expiry` | `mixed` |
| --- | --- | --- |
| 94% | 2.3 | 6.3 |
| 97.1% | 4.6 | 15.3 |
| 97.9% | 6.2 | 23.3 |

So large zones can hold a complete replacement of the data, at five to eight times the WA of 85%. That was not run. Small zones
cannot. With `mixed`, however, a turnover of bytes replaces only about three quarters of the data, which does fit.

Real processes on 14 cores: 4 gateways of 2 threads, 8 targets of 1,024 zones, and `fleet` in a closed loop with few reads.

| Bytes written since the loss, in turnovers | 0 | 0.5 | 0.8 | 1.0 | 1.18 |
| --- | --- | --- | --- | --- | --- |
| `mixed` before, appends/s | 14,400 | 5,600 | 1,800 | 640 | Not run |
| `mixed` with fixes 1 and 2 | 12,400 | 5,700 | 1,700 | 640 (at 0.96) | Not run |
| `mixed` with fixes 1 to 4 | 13,300 | 6,400 | 2,500 | 1,700 | 1,030 |
| Its fill, and its GC copies per write | 86%, 1.0 | 92%, 4.7 | 94%, 9.8 | 94.8%, 10.5 | 95.1%, 10.4 |
| `expiry` with fixes 1 to 4, appends/s | 20,200 | 14,500 | 1,300 | 507 from 0.85, at 95.7% | |

No write of a `mixed` run was refused. Giving up the third copy of old data would fit, and would break P1.

## Repair rate

Each gateway thread had one paced slot, but a range keeps to a few triples, so most threads of a large cluster had nothing to
repair. The slots now go to the ranges in proportion to their under-replicated segments, at most eight per thread. Simulated
without load, with 4 s per segment and slot, from the start of repair:

| Targets, gateway threads | Segments | Before | After |
| --- | --- | --- | --- |
| 48, 12 | 88 | 68 s | 22 s |
| 192, 48 | 81 | 40 s | 6 s |

Sharing by missing bytes gave 60 s in the first row. The likely reason is that after a split, a segment's primary may hold none
of its bytes.

## Write amplification of small clusters

A cluster of 6 GiB once showed a WA of 10.3 without any fault. The count of zones per target suffices to explain such a figure,
because each target keeps about ten zones free. With 4 MiB zones, 85% fill and `mixed` in a closed loop, GC made 4 to 6
copies per write on 6 targets of 256 zones, and 13 to 17 on 12 targets of 128. With 1,024 zones it makes 1.

## Open

- The runs on separate machines were not repeated.
- A drain still has one slot per thread.
- Between about 1% and 3% of garbage, excess writes get 503 for 5 s before they get 507.
