# Zone format

## Problem

Recovery may trust one replica alone, so a target must never report a lost record as absent. It must also not report a
harmless torn write as damage, because power loss tears all three replicas at once and recovery would wait for ever.
A zoned drive makes both hard: appends land in any order, a Full zone hides its write pointer, unwritten blocks may
hold old data, and there is no block to overwrite.

The alternatives below were rejected by reasoning. Only the chosen ones were built, unless stated.

## Damage or torn write

"A valid record after a hole proves damage" is wrong with concurrent appends: the later one can be durable first. A
flushed offset in each envelope is also wrong, because a failed append leaves a hole below it. Each envelope therefore
carries a write index and the length of the durable prefix of those indexes, for 8 bytes.

The header has no earlier record to vouch for it. Writing it with the first records would save a flush, but a torn
header in front of intact records would then look like bit rot. It is flushed first, which costs one more flush per zone.
File drives later [avoided that](drive-write-path.md#sequential-round-trips).

The first version treated a Full zone with neither header nor envelope as a torn header. Review showed that a zone
overwritten with zeroes looks the same, and that its replica would be reported as empty. Such a zone now makes missing
replicas of earlier boots answer `torn_tail`, so that recovery needs a second replica.

## Finding the footer

| Option | Cost |
| --- | --- |
| Pad the zone, so that the footer is last | Writes up to a whole zone for each segment that is sealed early |
| Scan backwards from the end | Reads the same amount |
| Store the offset in the superblock | The superblock grows with the zone count |
| Binary search for the last 128 KiB window with an envelope (chosen) | 1 or 2 reads for a nearly full zone; at most 10, the footer included, at any fill of an 8 MiB zone (unit test) |

## Superblock

Two alternating zones cost 0.8% of a drive with 256 zones. One zone that moves to any free zone costs 0.4%. With no free
zone the drive keeps its old generation and still serves.

No zone at all was considered, with the write count taken from the newest envelope. A reset of that zone, or one
flipped bit in it, would lower the count and make a whole healthy drive stale. For the same reason each version is
written twice.

A single generation number cannot distinguish a restored etcd from repeated crashes between the write to the drive and
the write to etcd. The drive therefore stores both a proposed and a confirmed generation.

## Test

`PowerLossTest` cuts power 2,000 times per block size, during appends, seals, resets and start-up. It checks that no
acknowledged record is lost, no replica is reported as damaged, no drive becomes stale and no zone leaks.

## Padded against packed records

On 4 KiB blocks a 64 KiB chunk and its envelope take 68 KiB, which turns 85% fill into 90%. Records can span appends only
if a zone has one append in flight, which the log cannot afford but GC and repair can. They write packed runs since
ee1b285; its parent pads every record. Single `mixed` runs at 85% on the default small cluster:

| Write amplification, one victim at a time | 512-byte blocks | 4 KiB blocks |
| --- | --- | --- |
| Padded | 4.40 | 15.5 |
| Packed survivors | 4.18 | 7.4 |

With groups of victims the last figure was 6.1, against 3.2 on 512-byte blocks, because log segments are still padded.
A run can end within a record, so a scan no longer skips the stated length of a damaged record.

## Zones without a header

A zone without a readable header is reset, once the superblock records its effect on replicas that the drive lacks:

| Zone | Effect |
| --- | --- |
| Active, at most 4 KiB written, no envelope | None: the header was torn |
| Has envelopes | The replicas that they name answer `damaged` |
| Full or Read Only | Every missing replica of an earlier boot answers `torn_tail` |
| Offline, or active and longer than 4 KiB without an envelope | Every missing replica of an earlier boot answers `damaged` |
