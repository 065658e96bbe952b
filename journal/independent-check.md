# Independent check of the promises

## Problem

The simulator and the load generator were written alongside the product and may share its assumptions. `tests/audit`
is a third recorder and checker with no code in common. It was written separately from the product, but
its model was written after a reading of the write validation code.

## Setup

Twenty virtual machines with a 2 ms round trip: three with etcd and a controller, four gateways of two cores, twelve
one-core targets in six failure domains, and one client. Each target had two file drives of 384 MiB with 2 MiB zones.
The network ran through tunnels that use the machines' cores, so rates are low and vary. Each row is a single run.

Schedule S, 170 s: clock offsets of +5, -7 and +60 minutes; a paused gateway; power loss on a gateway, two targets and
a control machine at once; four partitions (a gateway from its peers and the controllers; one-way from all targets to a
gateway; a minority with a controller, a gateway and two targets; between two gateways); a disk capped at 20 operations
per second while a gateway loses power; a control machine, a gateway and a target paused at once; power loss on every
server. Its load was `fleet` at 250 appends/s and 72% fill, plus the audit, which raised the fill to 83%.

## Results

**No run lost data or gave a stale or wrong answer. Every run had writes that waited longer than 10 s.**

| Run | Faults and code | Audit attempts | `fleet` requests | Longest audit wait, and count over 10 s | Longest `fleet` wait |
| --- | --- | --- | --- | --- | --- |
| 1 | 17 random power losses, pauses and partitions; 800 appends/s at 80% | 1,108 | 221,602 | 26 s, 2 | 33 s |
| 2 | S | 99,544 | 140,405 | 10.3 s, 1 | 17 s |
| 3 | Two targets and a gateway destroyed and replaced at 85%, on the data of run 2 | 4,904 | 21,702 | 32 s, 9 | 30 s |
| 4 | S, with fixes 1 and 2, and unrelated changes to GC and write admission | 59,122 | 140,925 | 39 s, 29 | 16 s |
| 5 | S, adding fix 3; stopped before the last fault, with no read-back | 58,065 | not checked | 19 s, 3 | not checked |
| 6 | S, adding fix 4 | 73,631 | 141,043 | 45 s, 14 | 23 s |

The audit's waits exclude the time for which every server was off; those of `fleet` include it. In runs 1 and 3 `fleet`
gave up on some writes after 30 s. Its checker reported 179 and 22 violations; the few that were read were those
timeouts. After run 3, two more targets lost power, and every audit key of runs 2 and 3 was read back correctly and
listed replicas in three failure domains. In run 6, apart from the total power loss, no audit GET, HEAD, LIST or DELETE
waited longer than 6.2 s.

Run 1 offered more than GC could sustain on these machines (about 600 appends/s), so later runs used a lower rate; it was
not repeated. It also got 507 at 80% fill. In run 3 repair filled the ten remaining targets to 90.4%, and writes got 507
for 30 s. The test for a full cluster and the repair ceiling have changed since; neither change was rerun here.

## Fixes

1. **A slow disk stalled all writes for 14 s** (run 2). Probes need no drive I/O, so the target was trusted again 20 ms
   after each hedge. Targets now report their write latency, and gateways avoid one that is much slower than most.
2. **Recovery could leave a committed record with fewer than three copies.** Found by reading the code. It does not wait
   for closed segments, yet assumed that a record's only reported location was its complete one. A unit test covers it.
3. **The balancer made 55 changes in under three minutes** (run 4), often of all eight ranges, because the hot keys
   shift. Each abandons partly filled segments. It now slows down while free zones are scarce: 36 changes in run 5.
4. **GC stopped for 5 s when a gateway became silent** (run 5: under 5 victims/s, against about 50). The likely cause is
   that polls for shared segments waited 3 s for each of its ranges. They now wait 400 ms.
5. **With fix 1, logs stopped for 8 s, some 12 s after the disk became slow** (run 6; 5 s in run 4). The likely cause is
   that GC counted the slow target's zones as gained although writes avoid them. It no longer does. This fix has not run
   on separate machines.

It was a wrong guess, three times, that the next fix would bring the waits below 10 s. The runs show no gain in the
longest wait from fixes 1, 3 and 4, and run 2, before them, was the best.

## Open

[stalls-under-faults.md](stalls-under-faults.md) follows up on the first two.

- The free zones above the reserve were about 60 MB of user data, or two seconds of this load. Any longer pause of GC
  stops writes, and the retried backlog then takes 10 to 40 s to drain. Untried: a collect watermark that follows the
  ingest rate, and the same schedule on larger drives.
- A staged body fails if one piece is refused, and its retry starts from the first byte. Every audit wait above 25 s in
  run 6 was for a body of over 2 MB.
- The audit's clients do not avoid a silent gateway, so their rate falls during such a fault.
