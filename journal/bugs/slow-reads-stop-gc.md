# One drive whose reads hung stopped GC, and most writes

**Found by** an independent tester (a model), with a FUSE file over a drive.

**Symptom.** 8 targets of 256 zones were 70% full, under 1,200 appends/s. While the reads of one drive hung and its writes completed, 113 and 175 appends/s were served, and the health was mostly `ok`. If its writes hung too, 1,190 were.

**Cause.** Only the latency of writes made a drive slow, and each completed write cleared its stall. So GC kept copying from it. A copy awaited its local read without a limit, and held one of its range's two evacuations for 5 s.

**Open, and no test shows it.** The following fix, [read-probes.patch](../read-probes.patch), was built and measured, but is not applied: its probe reads change the simulator's schedule, and one scenario then meets [another fault](borrowed-zones-stop-repair.md).

- A drive's latency is that of its reads if that is higher. It travels in the existing fields, so gateways of 0.4.0 use it too. Reads below 25 ms are ignored, because gateways relay copies from 2 ms of write latency on.
- Reads and other commands stall separately. So a drive whose reads hang for 30 s is reported as failed, and repaired.
- The [probe reads](unreadable-drive-gets-repairs.md) keep both figures current while gateways avoid the drive. Otherwise the estimate would expire every 3 s.
- After 500 ms, a copy also asks the other sources of its records, as the decoder of coded rows does. This covers repair, recovery and CopyObject, and clusters too small to avoid a target. The late source remains the last choice of that copy.

Each figure is one run of 60 s on a busy host. The earlier ones are the tester's, some of them at 1,000 appends/s.

| Fault | Before | After | After, with writes as slow |
| --- | --- | --- | --- |
| One of 8 drives: reads hang | 113, 175 | 1,209, and `drive_failed` | |
| One of 16 drives, two per target: reads hang | About 100 | 1,188, and `drive_failed` | |
| Two of 8 drives: reads take 300 ms | About 180; longest wait 10.4 s | 437; 2.5 s | 457; 2.3 s |
| Two of 8 drives: reads take 60 ms, which is not slow | | 1,102; 2.2 s | |

With two slow targets, the cluster thus does what it does for slow writes. The other six would be 93% full, which is the [known limit](long-waits-at-high-fill.md) of GC.

**A fault of the first version.** `RepairStarvationTest.LostDeadRecordLeavesNoObjectWithOneCopy` failed for 12 of 12 seeds. Its last copies are on a drive with a latency of 500 ms that gets few writes, and that now counted as slow throughout.
GC cancelled every request for a summary of a slow drive after 150 ms, even if no other replica was left. It now waits for one that it needs. A drive with slow writes had the same fault.

**Rejected, by reasoning.** Abandoning a late read would waste its work when every drive is busy, so the first answer wins. Counting a timed-out copy as late would exclude a whole target for one slow drive.

**Cost.** A batch whose reads do not complete inline has one more timer and a few allocations, which was not timed. A batch that waits over 500 ms may be read up to three times.

**Limit.** A record of a coded segment has one source, so its copy has no hedge. It is decoded after the peer's timeout of 3 s, or once the gateway omits the slow member.
