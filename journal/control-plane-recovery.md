# Recovery of a large control plane

## Problem

At five times production's size (240 gateways of 16 threads, 1,600 targets, 11,520 ranges), a restart of all gateways [had not ended after 40 s](process-members.md). The goal is 10 s.
The guess was a slow etcd and a loaded machine. It was wrong: the controller used a whole core, and assigned 720 ranges every 10 s.

**A profile showed it sending the map.** `make_response` had 40% of the samples, and the kernel's sending most of the rest. A new gateway needs the whole map of megabytes, which came in the reply to its heartbeat.
That call has a timeout of 1.5 s, and each opened range cancels it for a newer one. So each gateway requested the map again and again, and the assignments waited in the same queue of steps.

## The map

| Option | Outcome |
| --- | --- |
| Send the map in pages | Rejected. A prefix of the log lacks targets, and a complete delta removes those |
| Encode it once, and share the buffer | Rejected. Each repetition would still be sent |
| The controller sends a node one large delta per timeout | Rejected. It cannot know that the node has cancelled that call |
| **A reply has at most 32 KiB of changes. A node that is further behind calls `kFetchMap`, once per process** | Chosen. It has its own connection and timeout. A node that has a map first waits up to 1 s for the broadcast |

Before the finalization of an upgrade, replies have whole maps as in 0.3.0.

## A simultaneous start

`ControlPlaneTest` starts 1,000 nodes at once, with 4,000 packets/s for the controller. That took 25 to 36 s, and half of the seeds failed the idle range over meanwhile.
Each registration was broadcast. Those calls timed out in the controller's own queue, were repeated, and arrived out of order. Each gap made a node cancel its heartbeat for another:
6,400 times in the first 6 s, in which the link carries 16,000 messages. A node that has had no reply knows no rate limit.

The controller now has at most 24 broadcast calls outstanding when it starts another update, and a node that awaits a reply sends no heartbeat for a gap. The same eight seeds take 9.5 to 12.5 s, and all pass. The two changes were not measured separately.

## Smaller changes, not measured singly

| Cost | Change |
| --- | --- |
| 128 assignments in etcd's calls, and 16 passes | 384, and 8 passes |
| A summary of all ranges per tick, to settle drive replacements: 5.5% of the controller | It uses the periodic summary |
| A scan of all targets whenever a gateway thread came up | A target is published when its liveness changes |
| Sets of all nodes per tick, and a sort of all members per broadcast | Single passes |
| A gateway copied 1,600 protobuf messages for each change of a target: 12% of its samples | They are shared |
| A target parsed each update twice | It compares its entry before and after |

One rule replaces the two timeouts after an outage of the gateways: the others are awaited for 200 ms per range that a returned thread would otherwise take, and at most 5 s. [That was too short](overload-after-a-restart.md#changes).
A range now reports `awaits_index`. The controller had compared the text of its stall reason, so during an upgrade it no longer excuses that stall of a 0.3.0 gateway.

## The rig

The machine was shared, and had a load of 40 to 110 on its 32 cores, so these times are upper bounds. Two changes to the rig itself preceded the second column, so the columns are not strictly comparable:
the controller and etcd have four cores that no stub uses, and a process has 10 stub targets instead of 100. Without them, one run with the map fetch collapsed:
the controller got a quarter of a core, and each late process made 100 targets late at once.

| Recovery, one run each | Before | After |
| --- | --- | --- |
| A paused gateway | 2.7 s | 3.4 s |
| A lost rack | 7.2 s | 6.3 s |
| That rack returns | 14.2 s | 3.3 s |
| A new controller: every range serves; the health is `ok` | Not recorded; 16.2 s | 5.3 s; **14.9 s** |
| All gateways restart: every range serves | Not within 30 s | **11.0 s** |
| A new controller assigns every range | 21.0 s | 12.8 s |

In the second column, the stubs got about five of their twelve cores during the controller's start, and the controller excluded some for their late probes. 17 of the restarted gateways found no free port,
and the ranges probably awaited them for the last 2 s. Each process now has its own loopback address. Three further runs, at a load of 100 to 147, got three to five cores in all, and did not complete their set-up.
The only run of the final code that completed it, at a load of 160 to 200, assigned no range within 40 s. The controller got 0.1 to 0.3 cores, presumably because other programs used its four.

On an idle machine, one later run took 2.6 s for the paused gateway, 7.9 s for the rack, 9.5 s for all gateways and **13.8 s** for a new controller.

### A new controller

With the same node counts in virtual time, and one thread per gateway, a new controller has heard every node after 2.5 s and is `ok` after 4.5 s. So timers alone do not explain the 13.8 s.
But nodes that it had not heard yet counted as overdue, so every term began with 10 s of congestion. That halved the heartbeat rate, and any one late node then made the health `degraded`.
A start of 3.8 s and those 10 s would give the rig's figure. That is an inference: the idle run has no trace, and a run of half the size on a busy machine took 7.7 s, of which 3.7 s waited for reports.

The congestion of a start now ends with the first heartbeats. With 368 nodes, 4 s into a term, the controller got 298 calls/s before, and `ScaleTest` now requires 540. **The rig has not run with this change.**

## The size of the code

The goal was to end below the 9,164 lines that `controller/` and `cluster/` had in 0.3.0. **They have about 11,950.** A reading of all of them found no further mechanism that another had replaced.
The six detectors that the link monitor replaced had 1,040 lines, and their successors have about 1,300. The rest of the growth is etcd's supervision and the health rules that came from `cli/` (580),
the cluster version and the coding switch (470), and process members (600). Registration and heartbeats per thread remain only for the upgrade from 0.3.0, and can go in the next release.
