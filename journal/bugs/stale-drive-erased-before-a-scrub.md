# A stale drive was erased before anything had read the remaining copy

**Found by** reading the code, as what remained of [an earlier bug](stale-drive-erased-with-last-copy.md), and reproduced in the simulator.

**Symptom.** Of four targets, one was destroyed, one returned with a stale drive, and the third replica had a damaged payload that no client had read.
The stale drive was erased.

**Cause.** If writes or repair need a stale drive's zones, one or two copies permit its erasure. The evidence was a zone report, which shows only damage
that is already known. A pass of the scrubber takes up to six days.

**Fix.** Before such an erasure the controller asks every range for a scrub. For each segment that lacks a replica, the range has a target read one
copy to its end. A recovery also has its tail's replicas read, and then fetches their summaries again. Nothing is read if repair can finish first.

| Option | Decision |
| --- | --- |
| A pass over every drive | Not built. At production's size it reads 3,840 drives to erase one |
| The range keeps the position | Not built. A stalled recovery is reassigned after seconds, and would start again each time. The target keeps it |
| Use the stale drive's empty zones, and keep the others | Not built. Its new identity would make the old zones foreign, and a full drive has no empty ones |

**Cost.** Where writes need the stale drive, as with three failure domains of one drive each, they now wait until as many bytes as it should hold have been read
on the other targets. After a failover, so do reads of the [keys that were written last](failover-needs-three-domains.md). For terabytes that [exceeds 10 s by far](writes-wait-for-a-stale-drive.md); adding a drive ends the wait. During an upgrade from 0.2.0, the erasure also waits
until the gateways and the targets with the copies are upgraded.

**Test.** `UndiscoveredDamageTest`. Three of its four cases fail without the fix.
