# Erasure coding

**State: enabled, and [independently checked](independent-check-of-coding.md).** [Acceptance](#acceptance) has the results and the misses.

## Problem

Three replicas at 85% fill take 3.53 bytes of flash per user byte, so 9 PB of footage need 33 PB. Reed-Solomon 9+3 needs
half of that, at 77% fill. An append must still be acknowledged within milliseconds, and a chunk of 64 KiB is too
small to be coded alone. So the log stays replicated, and data is coded later.

## Options

The figures in this section come from a model of GC and a model of placement, not from the code. The GC model omits
faults, small objects and uneven targets, and is up to 10% below the real benchmark. Its workloads are `expiry` /
`mixed` / `random`. Figures are bytes per user byte at production's geometry with 9+3.

| Design | Flash | Drive writes | Network |
| --- | --- | --- | --- |
| Three replicas | 3.53 | 3.9 / 7.2 / 13.4 | 3.0 |
| A: add parity to k sealed segments, and drop their other replicas | 1.76 | 3.6 / 6.3 / 8.6 | 4.3 / 6.9 / 9.1 |
| **B: GC writes coded segments, and converts each closed one** | 1.76 | 4.6 / 5.1 / 6.3 | 5.2 / 6.2 / 8.1 |
| C: rewrite each finished trip as coded stripes | 1.76 | 11.6 / 18.6 / 27.1 | 5.6 / 13.3 / 15.8 |
| A and B together | 1.76 | 3.6 / 4.7 / 5.6 | 4.3 / 6.1 / 7.6 |
| B, with conversions ranked by the victim score | 1.76 | 7.2 / 7.5 / 8.0 | 9.6 / 10.1 / 10.8 |
| B with 12+3 | 1.47 | 4.6 / 6.6 / 8.3 | 5.4 / 8.8 / 11.8 |

B was chosen, because its output is an ordinary survivor segment that never changes: moves, releases, splits and the
rebuild keep their protocols. A saves another 9% to 22% of the writes when added to B, but ties k segments of different
ranges and lifetimes together, and resets replicas of live segments. C frees no whole zone when a trip is deleted.

The next table assumes 320 targets in 20 racks, and bounded placement. Percentages are the share of simultaneous
failures that lose data. With random placement, the 0.49% of 9+3 becomes 64%.

| Code | 3 targets | 4 targets | A rack and 2 targets | Repair of a target of 101 TB |
| --- | --- | --- | --- | --- |
| 3 replicas | 0.31% | 1.27% | 5.4% | 101 TB read, 27 min |
| 6+2 | 6.4% | 23% | 67% | 606 TB, 91 min |
| 6+3 | 0 | 0.17% | 0 | 606 TB, 87 min |
| **9+3** | 0 | 0.49% | 0 | 909 TB, 119 min |
| 10+4 | 0 | 0 | 0 | 1,010 TB, 123 min |
| Locally repairable (12,2,2) | 0 | Up to 1.35% | 0 | 682 TB, 81 min; it needs 16 domains and a second decoder |

## One unit for both kinds of segment

A coded segment has k data members and m parity members, each in one zone and failure domain. Two code paths would have
doubled every rule about repair, health and the erasure of stale drives. Instead `RedundancyScheme` converts replicas to
*copies*: the distinct members, less k, plus 1. Replication is then the case k = 1, and "the last copy" or "no intact copy"
mean the same for both. The log, recovery of its tail, and checkpoints keep `kReplicaCount`, because they are never coded.

Each porting commit was compared with its parent on 120 simulator seeds: 60 plain ones, and 20 each with `--full`,
`--rebuilds` and `--takeovers`. The trace hash covers every event time, probe and RPC header. All were equal. The
comparison paid for itself at once: a fourth value in `CopyPriority` looked inert, but `CopyPacer` sizes its arrays by
that enum, and targets aborted. GC's parity copy is marked by a field instead.

Equal traces do not cover the checker itself. Its port used a replica's failure domain at the time of the write, where
it had used the target's current one. Only a scripted scenario that moves a target noticed.

## How the old code would have lost coded data

The design listed the first seven. The rest came from reading every use of a segment's replicas.

| Hazard | What prevents it |
| --- | --- |
| One intact replica counted as a copy, which permits erasing a stale drive | `CopyVerifier` needs k scrubbed members |
| The prediction of an undecided repair looked at three replicas, and reorders them | All are examined; `member_index` is explicit |
| Repair unites its sources by record number, and every mixed record has a valid CRC | `RepairPlan` refuses members. `MemberPlan` checks a digest before the seal |
| A deferred replica would take one member for a copy of all survivors | `can_back_survivors()`, and an assertion |
| GC would take a row for a record number, and move a key to another key's bytes | `MemberSummaryReader`; digests that the owner computes from its plan |
| A row of zeros decodes to a valid empty record | The checksum in each header cell |
| A member is lost during the copy, and the victims are released anyway | `check_new_members()` |
| **The verified copies were the intact ones less the unverified replicas, compared with `== 0`.** With members that is negative, so "no intact copy" was not reported, and the controller could erase a needed drive | `ReplacementPlan::verified_count` |
| **A repaired member entered the table as the target named it, which is member 0** | The allocator sets the index. `ZoneReconciler` compares it with the zone header |
| **Repair avoided the failure domains of only the next two replicas** | `list_target_ids()` |
| **GC told the destination that every replica has record n.** `CopyRecords` checks no content tag, so it would have stored another member's record, or parity, under the key | `add_segment()` sends the coding, with its own method id |
| The owner sent a gateway only a segment's id and replicas | `copy_read_fields()` |
| A reader's search for unlisted replicas added each as member 0 | It takes the index from the zone header |
| A member has 1/k of the record limit, so it looked short: endless repair, never verified, and a rebuild would take its drive for an old copy | `get_replica_record_limit()` |
| One readable member made a segment readable, and three copies made one with m = 3 complete | `is_readable` and `lacks_copies` are in copies |
| `make_rewrite_key()` copied all targets into an array of three | It takes three |
| Live records were compared with one zone, so a coded segment seemed full until 1/k remained | Both estimates use k |
| A repeat in the last row made an untouched segment look partly dead, so GC would rewrite it forever | It compares with `chunk_count` |
| Repair charged one source, although k had read | Each is charged |
| Listing a victim inserted into a sorted vector, which is quadratic once pages interleave k members | A hash set |

## The format, and what changed from the design

Record n is record n mod R of data member n / R, stored whole, so a healthy read is one drive read as before. Row r is
record r of every member. A lost member's offsets are therefore never needed. [row_codec.h](../src/format/row_codec.h)
defines the parity.

| Design | Built | Reason |
| --- | --- | --- |
| The cell checksum is seeded with `segment_id + n` | It hashes the segment id, member, row and a hash of the content | Segment ids are consecutive, so the sums of neighbours collide. The owner keeps 8 bytes per survivor, not its metadata |
| A member's digest is a hash of its records in order | It is the sum of their checksums | Three workers finish batches in any order |
| A target reconstructs missing headers for GC | The owner decodes them | It reads k summaries in any case, so this needs no further traffic and no RPC |
| A class's remainder starts the next class's runs | It shares one row with the next records | It would have padded up to k - 1 rows instead of one |
| A reconstruction says absent after it has failed | It says so at once if its own member is absent | A released segment would make the reader wait for any silent member |
| A manifest version keeps old releases out | `Feature::kCodedSegments`, at the range's cluster version | One gate for all formats |

The Cauchy matrix of ISA-L is invertible for every set of k members. The test decodes all 43,890 such sets of the widest
code for each k from 2 to 14, and every erasure pattern of six common codes. New parity is decoded again before it is
stored. With zones of 1 GiB and 9+3, `plan_rows()` fills 99.87% of the data members with chunks of 64 KiB, and over 96%
with uniform sizes. My first expectation was 99.9%, which forgot the 80 bytes of header cell in each parity record.

The simulator's `RowChecker` decodes every flushed parity record with scalar arithmetic that shares nothing with ISA-L,
and compares every replica of a member with the first. `DurabilityChecker` then searches for the fewest failure domains
whose loss destroys a live chunk.

## How it works

| Part | Files |
| --- | --- |
| The owner plans rows, has the data members copied and then the parity written, checks all members, and only then commits the moves | `maintenance/coded_writer` |
| GC converts its oldest closed segments whenever they fill an output. Any other evacuation gets the smallest k that holds it, or three replicas if those take fewer zones | `maintenance/conversion_pool`, `group_builder` |
| The existing copy loop writes parity, repairs a member and collects a coded victim. It decodes what no source supplies | `target/coded_batch`, `member_plan`, `row_decoder` |
| A reader asks the data member, and then a parity member's target. It hedges a tenth of its bytes early if a member is merely slow | `segment/record_reader`, `target/reconstruction_service` |

If each parity member read the data for itself, 9+3 would send 3 bytes per data byte for the parity. One target reads it
once and sends the others their records, which is 1.22.

## What the simulator found

`zonestore_simulator --coded` draws 2+2, 4+2 or 3+3, with zones of 256 KiB and, unless `--full` is added, at most 20% fill. No seed has lost or
misread a byte. These failed, and were fixed:

| Symptom | Cause |
| --- | --- |
| 200 coded segments per seed, and one seed ran out of CPU time | Padding looked like garbage, so GC rewrote each new segment. Its layout now marks it as full: 26 per seed |
| A segment stayed degraded after a target was lost | It spanned every remaining failure domain. Repair now has GC move its live records |
| The same, in 2 of 1,000 seeds | It was shared, and its primary had no record left, so ignored its own request and never asked the other ranges. The request for a replicated segment that lacks a record had the same gap |
| No conversion after one had failed | The parity copy's "record missing" marked all victims as unreadable |

After those fixes, 1,000 new seeds, 300 with `--rebuilds` and 200 with `--upgrades` gave one failure. In it, five
ranges had merged into one, which kept five checkpoint segments where the leak check allows four. No coded zone
remained. It is not diagnosed further.

| Planted bug | First seed that detects it |
| --- | --- |
| `move_before_parity`, `zero_parity`, `repair_ignores_other_domains`, `copy_wrong_member` | 1 |
| `repair_wrong_member_index` | 3 |
| `decode_corrupt_input` | 6, with the fault described [below](#acceptance) |
| Releasing the pin before the moves | None of 100, probably because each commit holds a pin of its own |
| Resetting the members after a failed commit | None of 100. It needs a directed schedule |
| No check of the members before the moves | Not tried with seeds, whose checker counts a copy that a fault has destroyed. A scripted scenario detects it |
| Erasing a drive on one member; counting a member twice | Not tried with seeds. Unit tests detect both |

## Acceptance

[Placement](coded-placement.md), [operation](coding-operation.md), and [GC and space](coded-gc.md) have their own entries.
The command stayed refused after the independent check, because these conditions were open:

| Open condition | Outcome |
| --- | --- |
| Writes waited for 17 s with two targets destroyed | That cluster was [97% full](coded-gc.md#two-targets-destroyed), because of its zone size |
| Repair against ingest, with zones of 1 GiB | [Neither starves the other](coding-operation.md#repair-against-ingest) |
| Conversions of such zones failed and restarted | [A lost probe, and no retry](coding-operation.md#conversions-that-restarted). Both are fixed |
| One of 200 seeds detected `decode_corrupt_input` | Bit rot had to hit a data member in the milliseconds before its parity was computed. Half of the coded runs now have a fault that strikes there, and 22 of 200 seeds detect the bug |
| The ZNS test coded too little | The [delay of conversions](coded-gc.md#eager-or-lazy) is gone, and the test passes unchanged |

[The manual](../docs/performance.md#erasure-coding) has the benchmark's rows. The peak misses its goal at the same data, with 0.91 of replication's instead of 1.
At twice the data it is 0.749 for a goal of 0.75, and one of three runs had only 0.58.

The last builds passed 7,000 new coded seeds, of which 1,500 had `--full`. An earlier build had passed 4,200 others.
