# Slow and lossy etcd members

## Problem

etcd replaces a leader only if its heartbeats stop for the election timeout of 1 s. A leader whose syncs take 600 ms sends them in time, but
needs about 1.2 s per commit: a request waits for the running sync and then for its own. Version 0.3.0 cancelled each attempt after 1 s and
started again at the next member, which forwards to the same leader. So [no call completed](bugs/slow-etcd-leader-stops-failover.md).

That is two faults: the client turned a slow etcd into an unavailable one, and nothing removed the slow member from the path.

## Decision

**The client** (`EtcdClient`) lets a late attempt continue beside the next one, so it sends no more requests than before. A comparison that fails
while another attempt is undecided is an unknown outcome. A call that must not be repeated has one attempt, whose timeout is twice the last latency, and at least 1 s.
When a call takes 250 ms, the client sends one linearizable read to every member, at most once per second, and continues with the first to answer.
That leaves a follower that answers just within the timeout.

**The controllers** (`EtcdSupervisor`) send the same read to each member twice per second. If three of the last five took over 250 ms at every follower,
they ask the leader to transfer its leadership to the follower that has committed most. All controllers do so, because a slow etcd can prevent their election. Only the leader accepts the
request, so the later ones fail. The interval between a controller's requests doubles from 2 s to 10 minutes, because in an overload the next leader is no faster.
A probe counts only if `/version` was prompt just before it. Otherwise a controller with a bad link would move a healthy leader.

From etcd's source: the transfer is accepted only by the leader and never for a learner; it completes once the successor has the whole log; the leader drops
proposals meanwhile, and gives up after one election timeout.

## Options that were not chosen

| Option | Why not |
| --- | --- |
| A longer attempt timeout, or one that doubles | A proposal that is forwarded to a paused leader is lost, so the common failure would wait longer. Not built |
| Only the client's change | A failover has several calls in sequence, at 1.2 s each, and every zone allocation stays slow. Not measured by itself |
| A second attempt after 250 ms | It triples the writes of an etcd that is slow because of its load. Not built |
| Moving to the next member after each slow call | With a slow etcd and one dead member, every third call would wait 1 s. Not built |
| etcd's histogram of sync durations | It shows a slow disk, but neither packet loss nor a starved CPU. Not built |
| Probing with a commit | It would add 12 to 18 commits/s to the 21 of an idle cluster. Not built |
| The status as the check of the controller's own link | Built first. The status waits for the member's disk, so the slow member's probes never counted, and it was never reported |
| Repeating a failed transfer after 250 ms, at alternating followers | Built; no gain in the longest wait |
| Always the next member of `etcd_endpoints` as the successor | Built first. In a run that waited 12 s, every request named one follower and timed out, while etcd still committed |

## Measurements

The fault tests' load, three members, and a machine that was busy with other work. The fault starts, and the busiest gateway is killed at once. The figures are the longest wait.

| Fault | Leader | Follower |
| --- | --- | --- |
| Syncs of 300, 600 and 900 ms (one run each) | 3.7, 2.5 and 4.8 s. Before, with 600 ms: no steady load for 60 s | 0.3, 1.1 and 1.1 s |
| 600 ms, and the active controller is killed too | 3.1 s | 0.9 s |
| 15% loss each way | 0.4 s | 0.3 s |
| It sends no packet over 1,400 bytes | Until the fault ends | 0.4 s |

| The leader's loss, each way | Version | Runs | Median | The three longest |
| --- | --- | --- | --- | --- |
| 30% | Before | 12 | 5.5 s | 9.1, 10.2, 11.7 s |
| 30% | The next member as successor | 12 | 3.6 s | 6.1, 6.1, 12.0 s |
| 30% | Faster repetition of the transfer | 12 | 2.9 s | 4.7, 5.2, 11.3 s |
| 30% | Chosen | 24 | 2.5 s | 9.6, 9.6, 10.3 s |
| 20% | The next member as successor | 12 | 1.6 s | 3.2, 6.6, 12.2 s |
| 20% | Chosen | 24 | 0.9 s | 3.2, 4.0, 7.1 s |

These runs are too few to rank the longest waits. With the next member as successor, a leader that missed 30% of the packets sent to it caused waits of up to 3.1 s,
and one that missed all large ones 4.2 to 7.4 s (12 runs each).

The transfer needs the same TCP streams as a commit. While they wait for a retransmission, it fails, and etcd has no request that makes a leader step down without it.
So heavy loss and an MTU black hole at the leader [remain](bugs/slow-etcd-leader-stops-failover.md#what-remains).

## Compaction and versions

The history is now always kept for 10 s, and [only a prefix's first page is a commit](bugs/compaction-aborts-root-load.md).

A member older than 3.4.21, or from 3.5.0 to 3.5.6, is reported as `etcd_outdated`. Nodes do not refuse it, and the health stays `ok`: 0.3.0's manual allowed
those versions, and a rolling upgrade waits for that health.
