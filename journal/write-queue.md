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

## Without credits

Three rules still decided about one backlog: the credits, a deadline at the sender and one at the owner. Both refused after 200 ms, even if the write's turn was next.
On separate machines, an open loop of 2 KiB appends at 80% of the closed loop's rate never recovered from one stall, and got thousands of 503s per second.

| Mechanism | Now |
| --- | --- |
| `CreditIssuer`'s shares, the credits' expiry, and their exception for 507 | Deleted. A sender has a fixed allowance: 24 MiB divided by the threads, and at most 3 MiB. Beyond it, and for 1 s after a refusal, writes send tickets. Replies state that allowance only for senders of 0.3.0 |
| Its window | Stays, as `WindowSizer` |
| `CreditQueue` | `SendWindow`, with a fixed limit. Only requests without a payload wait there, and writes before finalization |
| Both deadlines, and the ages that the owner sent to the senders | Deleted. Every 25 ms the queue sheds the writes whose turn is over 1 s away at its measured rate, plus a quarter of their age. The 4 s of any request end every wait |
| `admit_body` | Its own deadline is gone. As `request_grant`, it still puts a large body's ticket in the queue before the body is read |

- **A write is shed at most once per second,** which is its Retry-After. The generator retries after 5 ms, and would otherwise upload each body dozens of times.
- **An admitted write keeps its seniority** for as long again as it waited, up to 2 s. A duplicate, or the retry of a client that had just timed out, started at the back and waited 2 to 4 times the p99.
- A ticket leaves the queue when its client has closed, and an unused grant returns its tokens. These three were not measured apart. Together, `WriteBacklogTest` went from 13.6 to 12.6 s.
- **The first rate estimate covered 0.1 to 0.2 s.** Each brief stall then shed most of the queue: 20,000 503s in a run in which no write waited 1 s. It is now the higher of that and the mean of 1 to 2 s.

All figures below are from a machine with a load of 40 to 130, so differences of 10% mean nothing.

### The limit

`overload` on three server cores with 2,048 connections, one run each. The generator's attempts time out after 0.5 s.

| Limit of a first attempt | Appends/s | 503s | Timeouts |
| --- | --- | --- | --- |
| 0.2 s | 3,095 | 69,788 | 1,234 |
| 0.4 s | 1,749 (not explained) | 29,744 | 18,716 |
| 1 s (chosen) | 3,262 | 20,895 | 18,621 |
| 4 s | 2,985 | 2,331 | 27,921 |

A longer limit saves uploads and the few attempts of an SDK. But 4 s of bodies exceed a gateway thread's 256 MiB, whose refusals know no order.

**Most 503s of the 2 KiB case were not the queue's.** The HTTP server refused requests that had waited 100 ms in epoll, although a refusal costs nearly as much as such an append. One run each, after a stall of 0.4 s:

| That limit | 4,096 connections: 503s; timeouts; the backlog | 8,000 connections: longest wait |
| --- | --- | --- |
| 100 ms | 73,193; 1,249; lasts | 13.2 s |
| 300 ms (chosen) | 6,075; 7,122; shrinks | 8.4 s |
| 1 s | 82; 4,527; shrinks | 9.1 s, and the rate is near zero for most of 30 s |

With 8,000 connections the clients' reconnections take the CPU at any limit. That is not solved.

### Before and after

Both versions ran side by side, on six server cores each, with `--peak-rate 4000` and 2,048 connections. In the first three pairs the new one had the short rate estimate, and in the last three also other changes of 0.4.0.

| Figure | Before | After |
| --- | --- | --- |
| Closed loop: CPU per append in µs | 558, 643, 619; 599, 596, 677 | 610, 577, 598; 622, 594, 583 |
| Its appends/s | 4,724, 4,306, 4,639; 4,653, 4,698, 2,789 | 4,359, 4,422, 4,418; 4,493, 4,478, 5,446 |
| `overload`: appends/s | 5,028, 5,072, 5,450; 4,676, 4,530, 3,897 | 4,852, 5,342, 4,322; 4,268, 4,303, 7,614 |
| Its goodput / closed loop | 99 to 137% | 92 to 126% |
| Its 503s; timeouts, in the last three | 33,000 to 57,000; 1,200 to 4,500 | 0 to 1,600; 1,300 to 23,000 |
| Its longest wait in s, in three further pairs with a timeout of 2 s | 1.7, 1.7, 1.5 | 1.1, 1.0, 0.9 |
| `outage-backlog`: latency / bound | 1.14, 1.15, 1.15; 1.07, 1.12, 1.07 | 1.21, 1.12, 1.19; 1.08, 1.14, 1.07 |
| The same in the order of arrival | 1.04, 1.05, 1.05; 0.97, 1.01, 0.97 | 1.11, 1.01, 1.08; 0.99, 1.14, 0.98 |

- **Clients with a timeout of 0.5 s now time out instead of getting 503.** Without the last pair, whose cores were unequally loaded, that cost 7% of the goodput.
- **The bound after an outage is still missed, by both versions alike.** The row starts the gateways in turn, so the second is up about 0.5 s after the first. The controller waits 0.4 s for it, and then gives the first
  all ranges. They move 1 to 1.7 s later, and each move loses the order. That is at most a part of the cause: with the gateways up 0.2 s apart, two runs on three cores had 1.17 and 1.16, or 1.03 and 1.01
  in the order of arrival. A third, with 0.8 s between them, had 1.51 and 1.33. No idle machine has run the row.

### The window on a network with jitter

On 368 machines, the window shrank in a fifth of all intervals, where round trips took 10 to 70 ms. One simulated owner, with 4 to 35 ms per message and 0.2% loss, did:

| Target latency | Writes per second | `RefusedWritesDoNotStarve`, on a saturated link |
| --- | --- | --- |
| The minimum plus 20 ms (kept) | 359 | Passes |
| 100 ms | 410 | Passes |
| 150 ms | 764 | Fails: 1,860 ms against 1,532 |

No threshold serves both. A window would have to test whether the latency follows its size, which was not built.

## The 10 s bound at 85% full

`fault-waits` ran six times, with 3 gateways, 12 targets of 640 zones of 1 MiB and 3 etcd members on three cores. The load was 2,100 appends/s: 70% of an assumed peak of 3,000, where the closed loop did 3,925.
`restart-waits` ran five times, with 480 zones and 1,400 appends/s. No history had a violation. Each cell is the longest wait of any request in any run, in s.

| Node | Slow | 20% loss | Receives nothing | Sends nothing |
| --- | --- | --- | --- | --- |
| Gateway | 4.7 | 4.3 | 3.5 | 3.3 |
| Target | 4.5 | 2.9 | 2.9 | 2.8 |
| Active controller | 0.7 | 0.4 | 3.7 | 0.5 |
| etcd's leader | 0.7 | 6.3 | 2.9 | 2.9 |

With one node of each role cut off together it was 7.8 s. After the last start it was 0.8 s when all gateways had been killed, and 1.7 s when all processes had.

- **With the wait for one of the generator's 2,048 connections, one run reached 10.5 and 12.3 s.** Its backlog grew over consecutive faults of gateways, because the row did not yet let it drain between them. The other runs had at most 8.3 s.
- **While a target is out, the rate falls to half of the load within 8 s.** This cluster replaces its data in 16 s, so the other eleven fill towards 93%, and GC copies three times as much per append. A fault much longer than 12 s would exceed the bound.
  That probably also explains the [earlier waits of 16 to 120 s](independent-check-of-the-data-path.md).

## What remains

A failover or a move loses the record of first attempts. Each owner has its own order, so a hot range can wait longer than the cluster's backlog explains.
`HighFillKnownIssueTest` [depends on GC's rate](bugs/long-waits-at-high-fill.md), which no order of admission changes.
