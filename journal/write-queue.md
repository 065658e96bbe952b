# The owner orders writes by their first attempt

## Problem

After an outage at 85% full, writes were served in nearly random order. The simulated load has eight targets, 6,060 overwrites at once and 303 more per second,
and each attempt uses the next gateway. The cluster takes about 550 per second, so strict order needs 11 s. The longest wait was 18.8 s with two gateways, and 21.2 s with four.

- Each sender had its own queue and its own record of first attempts, and the owner's throttle a third.
- Those records were by key. One write's success ended the seniority of every other write to that key. Without repeated keys the wait was 10.7 s, but GC was faster too.

## Design

[WriteQueue](../src/gateway/write_queue.h) orders the payloads of all senders. It shares one record of first attempts with the throttle, by a hash of key, offset and checksum.
A write within its sender's credit is sent at once, as before. Any other sends a ticket, and its payload after a grant. The window of admitted writes follows the lower of two rates: commits, and GC.

Before finalization, writes wait for credit at their sender and bypass the queue, so memory is bounded as in 0.3.0. A sender of 0.4.0 then serves its waiting writes in arrival order, without a record of retries.

## Steps

Each figure is one simulated run, and differences of about 1 s are noise.

| Version | Longest wait, two gateways | Four | Writes per second, two; four |
| --- | --- | --- | --- |
| Before | 18.8 s | 21.2 s | 560; 555 |
| One call per ticket (dropped) | 17.0 s | 12.2 s | 470; 545 |
| Tickets in batches, which the owner expires (dropped) | 17.6 s | 15.3 s | 465; 565 |
| The sender cancels them | 16.5 s | 15.2 s | 465; 555 |
| The window also follows GC | 14.1 s | 12.0 s | 470; 570 |
| The throttle's share grows by one per 2 s of age, not per 0.5 s | 14.0 s | 13.3 s | 525; 530 |
| Final, in `WriteBacklogTest` | 12.7 s | | 528 |

- **One call per ticket collapsed** on a link that is limited by packets (`RefusedWritesDoNotStarve`). The tickets displaced payloads and heartbeats, and the gateway became isolated.
  Now a sender has one call per owner, which carries all tickets and returns all grants.
- **Tickets that expire at the owner** left the queue for a round trip even if their sender would not refuse them, and younger writes overtook them.
- **A stale grant.** A retry took the grant of its cancelled attempt, for which the window had no room. The link's queue grew, mutations probably needed confirmations, and the rate halved for a second.
  The ticket's wait for its poll was the first guess, and correcting it changed little.
- **The window of commits was too large for GC's rate.** Admitted writes waited another second in the throttle, and exceeded the clients' timeout of 5 s. Their retries had lost their position.
- **True ages made the throttle admit too much.** Its share grows with age, so a backlog took the zones of GC's groups. True ages also made a [wrong 507](bugs/slow-targets-cause-507.md) more likely.

## On real processes

32 cores, three alternating runs each, in their order. The host delayed the last run of the new version by 272 CPU seconds.
`outage-backlog` ran with `--peak-rate 18000 --fleet open-trips=8192 --fleet max-connections=8192`.

| Row | Figure | Before | After |
| --- | --- | --- | --- |
| `main` | Peak appends/s | 16,368, 20,551, 13,549 | 18,830, 17,610, 14,337 |
| | Appends/s in a closed loop | 21,374, 23,544, 23,265 | 23,503, 21,916, 19,857 |
| `outage-backlog` | Longest latency in s, with an outage of about 6 s | 8.6, 8.1, 8.6 | 8.2, 7.7, 9.4 |
| | Latency / (outage + 1.2 x backlog ahead / peak) | 1.37, 1.33, 1.42 | 1.34, 1.35, 1.53 |
| | Rate while draining / peak | 137, 132, 137% | 123, 131, 106% |

**These runs show no gain, and both versions miss the bound.** They are too noisy to exclude a cost of some percent. The worst appends were due at the start of the outage.
Their first attempts reached no owner, so no queue can know their age, and the generator's retry delay is included. That explanation was not tested. The row `overload` was not run.

## Not built

| Part of the first design | Why not |
| --- | --- |
| An immediate 503 if the bytes ahead exceed a deadline of 4 s | Clients that retry without a delay would [use up the CPU](overload.md), and existing tests require a refusal within 450 ms of a backlog that 4 s would serve. The sender still refuses after 0.2 to 1 s |
| Deleting the credits | Requests without a payload need them, and so do the nodes of 0.3.0. They also let a write skip the ticket |
| Deleting the throttle's queue and timers | Writes without a payload wait there too, and the timers decide between 503 and 507. So there is no single deadline: a write can wait 4 s for its turn, and then 1 or 2 s for zones |
| Deleting `admit_body` and the loop in `send_piece` | The first refuses a large body unread, and the second lets an upload survive a failover |

A failover or a move loses the record of first attempts. Each owner has its own order, so a hot range can wait longer than the cluster's backlog explains.
