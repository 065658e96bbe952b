# A target that could not reach the other targets stopped GC

**Found** by an independent tester (a model) of the core.

**Symptom.** One of nine targets was partitioned from the other targets only. At 84% full, PUTs fell from over 200 to between 5 and 25 per second, waited up to 19 s, and some got 507. The health was `ok`.

**Cause.** Many evacuations need a copy between targets. One that involved that target held an evacuation slot and its spare zones for up to 5 s, and was then formed again.
Only gateways reported unreachable peers, and the target answered them.

**Fix.** A target whose fetch times out or is refused probes that peer on the control lane, and reports it if the probe fails too. `TargetLinkCheck` has all targets probe the 16 targets with the most reports from or about them.
One that more than two thirds of the targets report is `unreachable`, as after the gateways' vote. GC, repair, recovery and placement avoid it, and reads try it last. No message or format has changed.
The problem `peer_unreachable` names the targets, whether or not one is excluded.

No target is excluded unless those that are then not up are in at most two failure domains, and three domains remain writable. An overloaded target answers the probes, and neither of two halves has two thirds of the votes.

| Option that was not built | Why not |
| --- | --- |
| `SpaceMonitor` excludes the destination of a failed copy | The source may be at fault. Each gateway thread would pay for learning it, again after each exclusion, and repair and the status would learn nothing |
| A target reports itself if it reaches no peer | It misses a rule that blocks only inbound connections |
| A simple majority | It would exclude the smaller of two halves |

**Measured** with the tester's script, on a machine that other work overloaded, one run per row:

| Fill | Version and fault | PUTs per second in successive 10 s | 507s | Longest wait |
| --- | --- | --- | --- | --- |
| 0.75 | Before (the tester's run) | 244, 178, 102, 92, 84 | 0 | 4.8 s |
| 0.75 | After | 277, 294, 232, 226, 270 | 0 | 1.7 s |
| 0.84 | Before | 14, 14, 15, 25, 15 | 94 | 18.8 s |
| 0.84 | After | 80, 82, 97, 30, 29 | 0 | 6.5 s |
| 0.84 | After | 85, 125, 50, 33, 0 | 0 | 16.3 s |
| 0.84 | Before, the target reaches no node at all | 160, 76, 25, 0, 0 | 10,145 | 3.4 s |
| 0.75 | After, four targets partitioned from five; none was excluded | 122, 24, 14 | 0 | 18.1 s |

**Wrong guesses.** The first scenario was 86% full with 128 zones per target, and got 507s without any fault. It also assumed that a failed link is used within seconds, which 2 of 20 seeds did not do.

**Cost.** The excluded target's capacity, which writes could use before. While a link is down, each target sends up to 16 probes per heartbeat.

**Tests.** `TargetPartitionTest`.

## What remained in 0.3.0

- If the targets are split in halves, or too many others are down, no target is excluded, and GC is as slow as before. `TwoHalvesStopGc` is expected to fail. GC would have to choose its copies by link.
- The data of nine targets at 84% fills eight to 95%, so writes end once most of it is rewritten. A target that sends heartbeats is never `lost`, so they wait and get 503 instead of a prompt 507.
  `WritesWaitIfTheOtherTargetsAreFull` is expected to fail. Declaring it lost would not provide space, and was not tried.
- By reading: a target that accepts connections but can open none gets no votes, and is only named in the status. Of more than 16 partitioned targets, only some are probed.
  If all links fail at once, the first two suspects may be excluded until the others have been probed.

## Fixed in 0.4.0

With the [failure detector of 0.4.0](../link-failure-detector.md), a target whose link to a peer has failed fetches through a gateway, and no target is excluded for such links. That keeps their capacity, and needs no majority.
`GcContinuesWithTwoHalves` and `WritesContinueIfTheOtherTargetsAreFull` are the former expected failures. A target of version 0.3.0 does not relay.
