# An undetected rollback permitted the erasure of the last copy

**Found by** reading the code, and reproduced in the simulator.

**Symptom.** Of a trip's three targets, one was destroyed, one returned with a stale drive that held the trip, and one had rolled back
unnoticed to before the trip's segment. The stale drive was erased. That takes three failures.

**Cause.** A release need not be logged, so `CopyVerifier` took a replica that a healthy drive lacks as proof of one. It did the same for a backing replica.

**Fix.** The scrub before an erasure accepts such a segment only if the index does not refer to it. A stalled recovery loads the index of its
[read-only state](failover-needs-three-domains.md) for that. Every range that shares the segment checks its own index.
That state's undecided records needed [another fix](undecided-delete-permits-an-erasure.md).

| Other option | Why not |
| --- | --- |
| Never accept an absent replica of a restarted target | After a power loss, one unlogged release would keep a needed stale drive for good |
| Accept it only if no other replica is present | [A seed](needed-stale-drive-never-erased.md) stalled on that rule, and in this scenario none is present |
| Log every release before its reset | On a full cluster, the log waits for the zones that the release frees |

**Cost.** If a range has such a segment, the erasure also waits until its index is loaded. In 2,100 seeds the check confirmed 1,051 releases and
refused 3 times, and no seed failed.

**Wrong guess.** The first scenario passed without the fix. The trip's segment had begun before the image, so its replica was short and not absent.

**Tests.** `UndetectedRollbackTest`, with and without a failover, and `CopyVerifierTest.Absent...`. All five fail without the fix.
