# GC and space with erasure coding

[Coded segments](erasure-coding.md) had run only in the simulator, at up to 20% fill. The goal was twice the user bytes of
replication at 85%, with 8+2 on the benchmark shape. The generator calls that a fill of 1.7.

## The first run on real processes stopped

On 12 targets with 6 GiB and three ranges, the fill ended, and the cluster then answered 507 for good, at 82.6% live bytes.
Full outputs would have taken 71%. Coded victims were grouped by three of their ten targets, so few shared a group, and each
group got the smallest code that held it. A narrow segment without garbage counted as full, so nothing widened it again.

| Change | Reason |
| --- | --- |
| Coded victims share one pool, and a group fills one output | Their copies are remote anyway |
| A victim's utilization is the zones that its survivors need with the current code, over those that it frees | A full 2+2 segment is then 62% utilized under 8+2. The estimate uses the code that can be placed, and that the record limit allows, or GC would rewrite it forever |
| A ready conversion precedes every victim, and a range runs two under pressure | It is due anyway |
| Conversions count as reclaimable, in whole outputs | A backlog is no reason for 507, and a remainder is no reason against it |
| `Segment.full_bytes` | A failover forgot that padding is no garbage |
| Each range converts its own part of a shared segment, and asks no other | Requested parts made narrow outputs, and a primary without records converted nothing |
| One pool per age class, which only the owner's memory holds | 7% of the writes in the model, **not measured**: at the benchmark's rates the log does not separate ages |
| The usable capacity takes the mean number of members per segment | A large failure domain holds one member, so its free zones are no surplus |

With these, that shape ran through two turnovers. On 12 ranges, 4,317 of 4,383 outputs had the full width.

## A full cluster

The design said that conversions never borrow, because an overflow zone would be left on every target. **That was wrong.**
Checkpoints and GC use those zones too, so a simulated cluster that had filled up with replicas never converted one segment, and
answered 507. Now any coded output may borrow a reclaim zone on each target of the victims that it empties, and their moves commit together.
Each of those targets gets its zone back, so `zone_class_model_test.cc`, which follows one target's count, needs no new step.
If those targets are too few, the code narrows. A conversion of a shared segment does not borrow, because nothing makes the other ranges leave it.
So a cluster at the floors whose segments are all shared needs deletes before its first conversion.

Two of my own rules failed in the scenario that deletes a third of a full cluster, which then took back only 249 of 335 objects:

- Two outputs of one range divided the last six zones, both failed, returned them, and did so again. A range now allocates one at a time.
- A refused allocation counted as a failed output, which turned coding off for up to 5 s. Only failed copies do so now, from 50 ms on.

A code also narrows only after its zones have been missing for a second, because running evacuations take the last ones for a moment.

A full cluster could also answer 503 for good instead of 507, in 5 of 118 seeds of `CodedSpaceTest.HoldsMoreThanReplicasCould…`. A range added the gain from one narrow coded segment to the garbage of one replicated
segment, and reported a whole segment as reclaimable. But those two form no group, and neither frees a zone alone. They are now counted apart, and 200 seeds pass.

## Measurements

All are on an otherwise idle AMD EPYC with 32 cores, with the rows `main`, `coded`, `coded-double` and `coded-random`.
**This table has one run per line**, before relayed replication and the batching of 0.4.0. No run had a 507.

| Fill | Variant | Peak | Against replicas | Closed loop | Drive bytes per user byte | Coded | Live bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.85 | Three replicas | 19,149/s | | 23,928/s | 7.0 at the peak | | |
| 0.85 | Eager | 18,083/s | 0.94 | 21,330/s | 4.41 | 96% | 38% |
| 0.85 | **Lazy** | 19,323/s | 1.01 | 21,007/s | 3.96 | 31% | 70% |
| 1.7 | The free zones of replication, and a tail of 48 segments | 10,025/s | 0.52 | 16,446/s | 5.30 | 96.0% | 75% |
| 1.7 | Zones for 2 more outputs per range, and a short tail | 12,204/s | 0.64 | 17,889/s | 5.21 | 97.7% | 74% |
| 1.7 | **For 4**, and a short tail | 16,423/s | 0.86 | 18,816/s | 5.36 | 98.0% | 73% |
| 1.7 | For 2, with `random` deletion | | | 17,261/s | 6.39 | 97.8% | 73% |

**The bottleneck was the write throttle, not the processor.** With the free zones of replication, p99 was 152 ms at 10,525/s, while the closed loop reached 16,446/s.
An output takes ten zones at once, and holds them several times as long as a local copy, whose duration is the throttle's unit.
The four outputs cost 3.9% of the benchmark's zones, and 0.06% of production's. The tail had a similar effect: with zones of 4 MiB it
reaches 14% of a range's zones, and a checkpoint makes all of it convertible at once. Under pressure, GC now requests one when the tail fills two outputs. Its own gain was not measured.

In the targets' profile, the kernel takes 54%, and ISA-L's encoding 2.2%. I did not try larger batches for the data members, whose
records come from eight sources. Placing a member where its victim is would halve a conversion's traffic, but undo the [bounded sets](coded-placement.md).

The final code has three alternating runs in [the manual](../docs/performance.md#erasure-coding). With three quarters of the benchmark's capacity, on a loaded machine, the rows
`coded-expiry`, `coded-mixed` and `coded-random` wrote 4.66, **5.94** and 6.97 drive bytes per user byte, for goals of 4.8, 5.9 and 7.0. With the whole capacity, `mixed` wrote 5.62.

The final peak at twice the data follows the CPU time, which is 770 µs per append against 560 with replicas. Its profile is flat: socket copies take 8%, the parity's arithmetic and comparison
at most 2.4%, and the second CRC of its inputs 0.9%.

These earlier runs were on a loaded machine too:

| Run | Result |
| --- | --- |
| The benchmark's nodes with 36 GiB, a fill of 1.7, `expiry` | 4.51 drive bytes per user byte, 97% coded, no 507 |
| Three ranges with 6 GiB, a fill of 1.4; two of 12 targets are killed and drained under load | Repaired within 25 s. No error, no 507, and no wait over 0.4 s |
| 3 GiB that answer 507 with replicas at 91%, then `coding 8+2` | 39% full within 4 s |

## Eager or lazy

The lazy variant converts a segment only as a victim, which competes with the coded ones. The model's drive bytes, for `expiry` / `mixed` / `random`:

| Data, relative to 85% | Eager | Lazy |
| --- | --- | --- |
| 1 | 4.39 / 4.46 / 4.50 | 3.54 / 3.68 / 3.94 |
| 1.25 | 4.39 / 4.51 / 4.61 | 5.67 / 5.08 / 4.67 |
| 1.5 | 4.39 / 4.52 / 4.83 | 5.74 / 5.59 / 5.36 |

It wins only while three replicas would fit, and the measurement agrees there. Whoever turns coding on has more data than that. It would also never code an idle cluster,
whose operator waits for free space or for a higher M. So **conversions are eager.**

A hybrid came first: a segment was lazy while it was younger than 30 s and three replicas of all data fit within 90%. Footage lives for days, so for users that was the eager variant.
It only improved the benchmark, whose data is deleted within seconds, and it hid the conversions from short tests. [lazy-conversion.patch](lazy-conversion.patch) restores it.

## Two targets destroyed

The tester's writes had waited for 17 s, on 12 targets of 128 zones of 1 MiB with 8+2 and twice the data. The guess was the loaded machine. **It was wrong:** the waits came back at a
third of that load. These are single runs of 30 to 50 s on four shared cores, in which two targets are killed and declared lost. The status shows a fill of 86% to 88% after each repair.

| Zones | Code | Appends/s | Drive bytes per user byte | Longest wait |
| --- | --- | --- | --- | --- |
| 1 MiB | 8+2 | 300 | 26; 28 | 13.8 s; 6.3 s |
| 1 MiB | Three replicas at that fill | 300 | 33 | 5.4 s |
| 4 MiB | 8+2 | 600 | 20 | 0.39 s |
| 1 MiB, with the final [write queue](write-queue.md), at a load average of 150 | 8+2 | 300 | 26 | 6.1 s |
| 1,040 KiB, the same | 8+2 | 300 | 28 | 1.4 s |

A zone of 1 MiB holds 15 chunks of 64 KiB, and `fill` omits its empty end of 6%. So the data took 92% of the zones, and the floors another 5%. GC wrote over 20 bytes for each user byte, and its
rate was about the offered one. Writes therefore stood in a backlog of 2 to 3 s. The longest waits were mostly duplicates, which lost their position in the queue when their twin was admitted.
Replicas have the same limit, and `cluster up` [avoids that zone size](gc-traffic.md#zone-size).
Nothing in coding was changed for this, and a cluster that full still has no bound on its waits if clients offer more than GC frees.

With 9+3 and twice the data on 48 targets of 176 zones in 16 failure domains, a destroyed target was repaired within 6 s beside 400 appends/s, and the longest wait was 0.32 s.

## With coding off

After the split of `garbage_collector.cc` and the first table's changes, 24 simulator seeds, half of them with `--full`, had the same event counts and virtual times as before.

No commit differs from the release only by coding. In a profile of the main job with replicas, the functions that exist for coding, `RedundancyScheme` included, have 36 of the
servers' 46,774 samples, or 0.08%. That omits what the compiler has inlined. So I also built a variant in which every test for a code is the constant false. In four alternating runs of the row `cpu`
on an idle machine, it took 533 µs per append (525 to 585), and the real code 522 (509 to 543). No cost shows, but that noise exceeds the goal of 2%.

## Ranges

A code adds about one segment per member to the six that a range costs. So `required_segments_per_range` grows with the code,
to 227 for 8+2 and 255 for 9+3. The design had a constant of 300.

## Not done

- The status does not list segments by their number of copies, beyond the existing counts.
- The budget of [kept trips](recoverable-deletes.md) still counts three replicas, so with a code it takes less than its 1%.
- Seed 1929 of `--coded`, which had left five checkpoint segments, no longer takes that course, and 480 further seeds did not show it.
  My guess is that a merged range inherits one from each ancestor, and that nothing relocates them without pressure.
