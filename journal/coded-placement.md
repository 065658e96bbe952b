# Placement of coded segments

## Problem

Members were drawn freely by free zones. A 9+3 segment is lost with any four of its twelve targets, which is 495
combinations, so production's 1.3 million coded segments would cover most of them: by the model in
[erasure-coding.md](erasure-coding.md), 64% of the simultaneous losses of four targets destroy data. The draw also ignored
live data, which is the only sign of an overfilled target once GC has equalized the free zones.

## Options

| Option | Result |
| --- | --- |
| Layers of disjoint sets, as for [triples](placement.md) | Not built. It balances exactly, but a layer is built greedily, so one new target shifts a member through most of its later sets. Each layer must be cached per width, and an unusable member needs a second rule for its substitute |
| One rendezvous order per set, weighted by the current free space | Not built. Weights that vary by 10% would make each set draw from about 14 targets, which doubles its fatal combinations |
| **One rendezvous order per set, weighted by capacity, and the emptiest of four random sets** | No state. The substitute for a full or failed target is the next one in the same order, on every gateway |

There are 160 sets per target, so a target's count of sets varies by 8%. The comparison of four sets corrects that. It uses
the weights of the triples, and so sees live data and slow drives. Its price is that an empty target gets up to four times
its share of new members, where a triple's limit is 1.7. Those are paced background writes.

`MemberPlacementTest` measured:

| Shape | Result |
| --- | --- |
| 320 targets in 20 domains, 9+3, 20,000 segments | 4,189 sets. 0.48% of the losses of four targets are fatal, as the model's layers gave (0.49%). With unbounded sets it is 2.3% after only those segments, and grows with each one |
| The same, at 75% fill | The fullest and emptiest target differ by 1.1 points |
| 12 targets of 256 zones, 8+2, 85% fill | 0.8 points |
| 6 targets of 500 zones and 6 of 1,500, 4+2, 85% fill | 0.3 points |

With fewer than about 50 targets the sets cover most combinations anyway, and only the balance matters.

## Repair

A free draw of the replacement would undo the bound: after the repair of one target, its 160 sets would have about 140
variants each, which by calculation adds 175% to the fatal combinations. The replacement is now drawn, by the same weights
as before, among the first three targets of a rendezvous order whose seed is the kept targets. That adds about 4%. With a
single candidate, a destination that refuses further copies would block the whole set.
