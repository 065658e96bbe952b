# Placement

## Problem

GC copies stay inside targets only if a range has many victims on the same three targets, but repair is fast only if a
target shares segments with many others. And at 85% fill GC keeps every target's free zones equal, so free space does
not show which target is overfilled.

## Options

| Option | Result |
| --- | --- |
| Weighted random triples (added in 612382f, removed in c020f3c) | One range on 12 targets used over 200 of the 220 triples. See the comparison below |
| Targets on a circle, with triples a third of a turn apart | Not built: it balances exactly, but one new target moves every arc |
| **Layers of disjoint triples, one preferred layer per range** | One range on 12 targets uses 4 triples. 320 targets have 3,427 triples in 32 layers, of which removing one target changes 248 |

Within a range, stride scheduling gives each target its share, corrected by the live data of the thread's ranges. If
every thread is balanced the cluster is, so the controller is not involved.

## What failed

- Six layers could not balance five targets of 500 zones with five of 1,500: at a mean fill of 90%, they ranged from
  85% to 99.6%. A range now leaves the bounded set at an imbalance of 20 passes, which keeps them within 2%.
- Eight targets do not divide into triples. In the simulator at 85% fill a range spread over 23 to 50 of the 56 triples,
  and 22% of GC's bytes were remote. Completing the stream with the fewest remote bytes, rather than the fullest one,
  gave 14%.
- On six real targets each range still used all 20 triples: the log consumed the standbys that exist only to cover two
  failures, and brief suspicions moved it to other layers. Those standbys now stay unused, and leftover targets rotate
  over one triple (d579cb2). That gave 7 to 18 triples, and under 10% remote bytes on eight simulated targets. An eight
  times stronger reaction to free zones added triples and did not lower write amplification.

## Random against bounded triples

One run each on the benchmark shape, with 7,000 appends/s offered, while one of 12 targets was killed and drained:

| | Bounded | Random |
| --- | --- | --- |
| Appends/s | 6,900 to 7,000 | 400 to 2,200 |
| GC bytes over the network | 3% to 8% | 32% to 43% |
| Time to three copies | 22 s | 34 s |
| Copied by repair; GC and deletes did the rest | 1.1 GB | 3.3 GB |
| Sets of three failed targets that lose data (calculated) | 24 of 220, plus substitutes | Nearly all 220 |

Repair is paced per gateway thread, so this run does not show whether more sources would speed it up.

The low rate exposed a bug: GC postponed victims that exceeded its network budget until writes were already throttled.
It hit bounded triples too. On 48 targets of 256 zones, the fix (0697e9e) raised a closed loop from 1,570 to 4,120
appends/s, and the remote share from 28% to 35%. With it, on 12 targets and a loaded machine, both placements reached
3,200 appends/s; random had 32% remote bytes against 5%, and 359 us of target CPU per append against 312.

Open: a range with many more triples than open survivor segments, as on those 48 targets, misses the 10% budget.

## Locality at any size

- With two targets per domain, the greedy layers left targets over, and a range used 9 triples instead of 4. An exchange
  step now completes the partition.
- Placement replaced a victim's target once it had under 6 free zones. Keeping it down to 4 cut the remote share on eight
  simulated targets from 14% to 2%.
- GC kept every stray triple alive by opening a segment on it. Its survivors now go to a main triple.

For ranges with few segments per triple, single simulated runs with random overwrites at 85%, on changing code:

| Targets | Placement | Remote | WA |
| --- | --- | --- | --- |
| 36 | A whole layer of 12 triples | 10% | 4.8 |
| 36 | Five home triples, and GC moves all data to them | 36% | 5.1 |
| 60 | A whole layer of 20 triples | 17.5% | 5.5 |
| 60 | Nine homes, and data stays on former ones | 21% | 4.9 |
| 60 | The same with an open segment per home, and 8 drives instead of 4 | 13% | 6.4 |

Five homes could not balance the targets, so they were replaced often. Nine were kept because their share should not grow with
the cluster, which these sizes do not show. The 10% target is still missed there.

The last row had 400 failed copies, and a target had about as many free zones as drives. Reserving a zone per drive
cut the failed log rounds on 12 targets of 12 drives from 65 to 16, and raised the rate from 1,324 to 1,600 writes/s.

## Empty capacity at production's size

Every range reacted to the same empty drive, with a weight of up to e^20. The table has the highest share of new segments on an emptied
target, as a multiple of the fair one, from `EmptyCapacityTest` with all ranges of 320 targets. "Before" covers 70 minutes and "after" 12 hours.

| Ranges | Event | Before | After |
| --- | --- | --- | --- |
| 2,300, with homes | One drive is replaced | 63 | 1.80 |
| 2,300 | The target is replaced | 61 | 1.77 |
| 2,300 | A failure domain returns empty | 2.6 | 1.34 |
| 768, with layers | The target is replaced | 24 | 1.51 |

| Step | By itself |
| --- | --- |
| A home's weight is at most 1.3 times the mean | 2.6 in the first ten minutes. All homes began with equal credits, so any bonus made one next in every range. Staggered credits give 1.1 to 1.2 |
| The same limit with 60 ranges on 120 targets | Some targets were 99.5% full at a mean of 90%, because their counts of homes vary by a quarter. The limit now rises as those counts fall |
| In a layer, weights of at most 1.5 times the mean, and an absent target's pass keeps pace | 2.5 to 2.7: its partners had fallen behind, so their triple was next everywhere. Replaced by a minimum distance between a target's turns, with a random start after an absence |
| Only a fixed subset of the ranges adds a home on an empty target | It still passed 2 after eight hours and reached 2.5, because they added several. Now each adds one |

Clusters of under 24 targets keep the stronger reaction: there one empty target is most of the free space.

## The number of layers

A target's repair ends when its busiest partners finish. `RepairSourcesTest` computes that from the real homes of 2,300 ranges.

| Layers | Triples | Repair rate in sources: median, worst | Three simultaneous target losses that destroy data |
| --- | --- | --- | --- |
| 32 | 3,427 | 37, 24 | 0.06% |
| 80 | About 8,600 | 64, 46 | 0.16% |
| **160** | 17,321 | 92, 70 | 0.32% |

The wrong guess was that 32 layers give 64 equal sources. Five times the triples is a real price for simultaneous losses. For independent
ones, the second and third must fall within the repair time, so by calculation the risk is 5 x (37/92)^2, or 0.8 times as high. After
two losses, a fifth as much data on each source has one copy. There is now a layer for every two targets, from 6 to 160.
