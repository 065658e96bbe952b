# The owner orders writes by their first attempt

## Problem

After an outage at 85% full, writes were served in nearly random order. The simulated load has eight targets, 6,060 overwrites at once and 303 more per second,
and each attempt uses the next gateway. The cluster takes about 550 per second, so strict order needs 11 s. The longest wait was 18.8 s with two gateways, and 21.2 s with four.

- Each sender had its own queue and its own record of first attempts, and the owner's throttle a third.
- Those records were by key. One write's success ended the seniority of every other write to that key. Without repeated keys the wait was 10.7 s, but GC was faster too.

## The first design

`WriteQueue` orders the payloads of all senders. It shares one record of first attempts with the throttle, by a hash of key, offset and checksum.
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

## Where the worst writes waited

That explanation was wrong. The generator's history of `outage-backlog` has each append's attempts. This run had two gateways of three threads on 8 cores of a loaded machine, and 4,096 connections:

| Share of the key space | Last of its held appends, after the first success | Younger appends that ended in the first 1.5 s |
| --- | --- | --- |
| The ranges of two threads | 1.1 s | About 3,300 |
| The four ranges of the third | 2.4 s | 64 |

The order at each owner was right, and the retry delay was 0.1 s. But **the first thread to return had received four of the six ranges**, and the balancer moved three of them 1.5 s later.
The limit for a mass restart applied only above 16 ranges per thread. After a time without any gateway, it now applies to any number of ranges for 1 s.

**The row's bound cannot be met with many connections.** It counts as ahead of an append only those that were due earlier, which for the first is none. But all appends in flight arrive within 0.1 s
of the outage's end, in any order. With 8,192 at 18,000/s, a perfect server has a ratio of about 1.08. The row now has a second figure, which counts them all.

## One queue

The first design left a second queue in the throttle, and a second window that kept it short. Now [WriteQueue](../src/maintenance/write_queue.h) is where `admit_write()` waits, and its next entry
starts when the window has room and the throttle has tokens. The throttle only computes the rate, and decides between 503 and 507.

| Mechanism | Now |
| --- | --- |
| The throttle's queue, its doubled deadline for staged bodies, and the window that followed GC | Deleted |
| `RangeHost`'s own wait, and the path by which writes of 0.3.0 bypassed it | Deleted. Such writes, and those without a payload, use the queue too |
| The loop in `send_piece` | Deleted. The loop that holds any request repeats a piece, for 10 s |
| `claim_space` | The write's turn and its claim share one deadline of 1 s. The claim waits only for a reservation in flight |
| `admit_body` | Stays. It is one ticket in the same queue, by which a large body is refused unread |
| Credits | Stay. They bound the bytes in the link, let a write skip the ticket, and are the only limit for reads and deletes |
| `wait_for_index_backlog` | Stays. It guards the last zones of one range, and is repeated under the key's lock |

Each sender may send one payload without a grant. An owner keeps at most 48 MiB of them, and the rest become tickets, so its queue does not grow with the senders: `PayloadsAtTheOwnerDoNotGrowWithTheSenderCount` has 3,840.
Each sender with a ticket polls ten times per second, which was not measured at that count.

| Version, one simulated run each | `WriteBacklogTest`: longest wait; writes per second | `RefusedWritesDoNotStarve`, limit 1,384 ms |
| --- | --- | --- |
| The first design | 12.7 s; 528 | Passes |
| One queue, and the owner sheds tickets at their deadline (dropped) | 13.3 s; 526 | 1,391 ms |
| The sender sheds them, as before | 13.7 s; 540 | Passes |
| A ticket's limit grows beyond 1 s, up to the 4 s of any request (final) | 12.9 s; 528 | Passes |

- **The merger gains no speed.** It removes mechanisms.
- **A deadline at the owner failed again.** A shed write is absent from the queue while the reply and its next ticket cross a saturated link, about 300 ms, and younger ones pass it.
- **Each 503 costs a write its position for the client's retry delay.** With a limit of 1 s and a delay of 200 ms, younger writes took a sixth of the rate during the whole backlog.

## On real processes, with one queue

The servers had three cores and the generator one, of a machine with a load of 80 to 120, so only large differences mean anything. The later binary also has other changes of 0.4.0,
except in the first run of `outage-backlog`. No idle machine has run these rows, or `main`, with this change.

| Row | Figure | The first design | One queue |
| --- | --- | --- | --- |
| `overload`, 1,024 connections, three runs each | Goodput / closed loop | 112, 128, 108% | 108, 117, 100% |
| | Appends/s | 3,480, 3,494, 3,432 | 3,999, 3,595, 3,416 |
| | Longest wait in s | 1.3, 1.6, 2.5 | 1.2, 1.5, 1.7 |
| | 503s | 12,933, 11,638, 9,263 | 25,796, 20,311, 22,560 |
| `overload`, 4,096 connections | Goodput / closed loop | 65, 97% | Not run |
| `outage-backlog`, 2,048 connections | Latency / bound | 1.28 | 1.24; with the other changes 1.58, 1.53 and 1.19, the last of which is 1.04 in the order of arrival |
| | Rate while draining / peak | 161% | 176%; 59, 69 and 134% |
| The same with 512 | Latency / bound; in the order of arrival | Not run | 1.11; 1.07 |

**The goodput target is met, and the bound after an outage is still missed**, also in the order of arrival. The first second after the restart served about half of the later rate, whose cause was not found.
The 503s doubled, probably because the wait for GC now counts toward the 200 ms. That was not examined. Nor were the two runs that drained below the peak: the machine's load or a regression may have caused them.

## Not built

| Part of the first design | Why not |
| --- | --- |
| An immediate 503 if the bytes ahead exceed a deadline of 4 s | Clients that retry without a delay would [use up the CPU](overload.md), and existing tests require a refusal within 450 ms of a backlog that 4 s would serve. A first attempt is refused after 200 ms |

A failover or a move loses the record of first attempts. Each owner has its own order, so a hot range can wait longer than the cluster's backlog explains.
`HighFillKnownIssueTest` and `FewZonesKnownIssueTest` depend on GC's rate and on the floors, which no order of admission changes.
