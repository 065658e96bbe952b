# GC's outputs and pacing

## Problem

Near saturation at 85% full, most writes waited in the throttle while cores were idle ([gateway-cost.md](gateway-cost.md)). On separate
machines a fifth of GC's bytes crossed the network, and health was `degraded` without a fault ([runs-on-machines.md](runs-on-machines.md)).
The causes below come from reading the code. They were removed together, so their shares are unknown.

- Two controllers acted on the pressure. The throttle held it at 0.6, where GC's thresholds allowed two evacuations per range. GC was never asked for more.
- An evacuation copied one or two batches at a time, and took zones as it went. If a target ran out, the group was abandoned or got a substitute target.
- Open outputs were limited, so victims on other triples filled them over the network.

Unless stated, runs had 8 server cores, 12 targets of 1,024 zones of 2 MiB, a closed loop of 256 and no PGO. The host's other cores were saturated.
Variants followed each other on one cluster, for two to four phases of 3 s. Write amplification (WA) varies by about 0.1 between phases.

## No open outputs

A partly copied victim holds as much unused space as a partly filled output, but needs no active zone, lock, keepalive, limit or network budget.
So an evacuation now reserves whole outputs, and fills the last one with part of one more victim. A model of one range with 341 segments on four triples:

| Model | `mixed` | `expiry` | `random` |
| --- | --- | --- | --- |
| Open outputs, eight victims | 2.16 | 1.17 | 3.72 |
| Whole outputs; the triple with the best victim; one output per group | 2.80 | 1.18 | 4.28 |
| Four outputs | 2.08 | 1.25 | 4.00 |
| The triple with the best mean score | 2.03 | 1.24 | 3.84 |
| **That, with scores within a factor of five of the second best** | 2.07 | 1.18 | 3.81 |
| Six outputs | 1.99 | 1.18 | 3.68 |

At production's geometry, `write_amplification_model` went from 2.37, 1.28 and 4.39 to 2.37, 1.31 and 4.45, with 1.4% free instead of 1.6%.

## The controller

GC's rate and the write limit are both a number of zones per measured evacuation duration, so neither needs a constant in seconds.
A range's share of GC is its share of the garbage, which changes slowly, whereas the scores that ranges used to compare were a heartbeat old.

| Variant | Ranges | Appends/s | p99, ms | WA | Remote | Groups that borrowed |
| --- | --- | --- | --- | --- | --- | --- |
| Before; the balancer split ranges | 13 | 11,100 to 11,900 | 71 to 81 | 2.31 to 2.48 | 14% | |
| Whole outputs; rate linear in the pressure | 8 | 14,400 to 16,500 | 32 to 40 | 2.27 to 2.59 | 4 to 9% | 6 to 17% |
| A stronger preference for full targets | 8 | 12,800 to 13,700 | 47 to 49 | 2.73 to 2.99 | 11 to 17% | 27 to 43% |
| Preference by mean pressure and for full groups; no substitute targets | 8 | 15,100 to 16,300 | 36 | 2.29 to 2.38 | 4% | 2 to 6% |
| Rate quadratic in the pressure, not smoothed | 12 | 15,700 to 16,200 | 50 | 3.10 to 3.26 | 3% | 44% |
| Smoothed over 20 evacuations | 12 | 15,300 to 17,200 | 34 to 44 | 2.50 to 2.64 | 2 to 3% | 5 to 9% |
| Over 70, with the write limit below; phases of 9 s | 12 | 16,000 to 16,600 | 40 | 2.65 to 2.69 | 2% | |

In the last row the throttle delayed under 0.5% of the writes. In open loops near saturation, the old code's WA was 2.52 to 2.82.

- Wrong guess: that GC should hurry to the fullest target. A target is usually the fullest because another range's group is running there.
- A mean over 20 evacuations left a cycle of 0.55 s in the free zones. A longer one overshot instead: after a load ended, GC collected all garbage.
  The pressure now goes negative above the watermark.
- Writing a group's outputs one at a time raised its duration from 23 to 34 ms and WA by about 0.1. Its effect on p99 was not resolved.
- Damping placement's preference for emptier targets left 49 free zones on some and 13 on others in the simulator, and was dropped.

## A collapse at saturation

The first version let writes use half of the headroom per evacuation. Where GC limited the rate, they took the free zones down to the floor,
groups shrank to one borrowed segment, and GC became slower still. One machine with memory drives did not show it.

These runs had 4 gateways and 12 targets on virtual machines, 12 GiB of file drives with 2 MiB zones, and a round trip of 2 ms. Processors differ between
machines, and two sets of machines were used. From the third row on, rate and WA are derived from counters over 8 to 10 s.

| Closed loop at 85% | Set | Appends/s | WA | Remote | Health |
| --- | --- | --- | --- | --- | --- |
| 0.1.0, with PGO | A | 2,020 to 2,180 | 4.0 to 4.3 | 5 to 6% | Not read |
| Half of the headroom | B | 1,890, falling to 960 | 6.0, rising to 11.4 | 13 to 18% | `degraded` |
| A tenth, which by calculation would throttle memory drives | B | 2,630 to 2,730 | 3.2 to 3.5 | | `ok` |
| **From half down to 5% as the mean pressure rises; two evacuations per range** | A | 2,350 to 2,530 | 3.9 to 4.4 | 4 to 5% | `ok` |
| The same | B | 2,550 to 2,640 | 3.8 to 4.0 | 4 to 5% | `ok` |
| Four evacuations | A | 2,440 to 2,580 | 4.4 to 4.7 | 3 to 4% | |
| One | A | 2,100 to 2,380 | 3.9 to 4.1 | 3 to 4% | |

No replica was deferred in the last four rows. The constants were adjusted afterwards, without another closed loop on machines.
With the lower share, `ModeratelySlowDrives` and `LostCapacityTest` got a few 507s, so it does not apply below 3% of garbage. Both tests have little margin.

Deleting the exclusion of late targets failed `ModeratelySlowDrives` again. It now needs a second of lateness while writes are delayed, instead of a count of copies.

## Attempts to lower write amplification

At 85.6% live, only 7.2% of the capacity was garbage: 3% was free, and the rest was in the ends of zones, open segments and running evacuations.
In the model each unusable percent costs 0.2, which is more than any policy gained.

| Attempt | Model | Real | Kept |
| --- | --- | --- | --- |
| Group victims of similar age | 0.04 to 0.09 less | 2.69 against 2.67 | No |
| That, with 14 victims instead of 10 and a wider range of scores | | 2.64 | 12 victims |
| Five fewer free zones per target | 0.1 less | 2.62 against 2.66 | Four fewer |

## Faults on machines

The same machines at 1,700 appends/s, with 1.7 PUTs of 4 MiB per second. One run each, without an error or a violation.

| Fault | Result |
| --- | --- |
| Three of four gateways down for 33 s | 780 to 1,030 appends/s for 18 s, of the 1,160 that one carries; then none (see below) |
| Their return | The offered rate after 3 s; the busiest gateway had 1.4 times the mean load until 33 s |
| All power lost for 5 s | Longest wait 9.3 s, including the outage; the backlog drained 18 s after the restart |
| Two targets destroyed, then 91% full | Capacity falls to 950/s, so the backlog grows: longest wait 27 s. The offered rate 3 s after their replacement |
| The same at 850/s | Longest append 8.9 s; longest PUT 12.9 s |

**The gateway was idle when goodput reached zero.** The generator closed its connection after each 503, and ran out of local ports. Linux reuses ports in TIME_WAIT
only on loopback, which hid this on one machine. The wrong guesses were the read pacer and the read window. In a network namespace without that reuse,
goodput fell to zero too. With the connection kept, it was 3,419/s against a closed loop of 3,658, and no request waited over 1.3 s. That was not repeated on machines.

## A greedy reader

Paced reads use batches of 256 KiB, which cost more messages per byte. With turns and batches of up to 1 MiB, the append p99 rose 1.7 and 12.7 times in two runs,
against 2.3 times in one run without. That shows no gain, so it was dropped.

## The suite's rows

Eight server cores, 4 gateways of 2 threads, 12 targets of 768 zones of 2 MiB, no PGO, on a busy host. The peak was 14,470 appends/s. The rows ran before it was known,
at 9,100/s, which is 63% of it and not 70%. Each ran once. Tails compare five phases of 3 s on one cluster per fill.
A later rule was added in "Try one evacuation per range unless it is overdue", failed `LostCapacityTest`, and was removed in "Return to two evacuations per range".

| 85% / 30% full | p99, worst phases | p99, median phases | p99.9, worst phases | WA |
| --- | --- | --- | --- | --- |
| `tails-mixed` | 1.45 | 0.91 | 0.87 | 2.19 |
| `tails-expiry` | 0.87 | 0.88 | 0.70 | 1.42 |
| `tails-random` | 1.58 | 2.9 | 1.18 | 3.22 |
| `tails-date` | 4.7 | 4.2 | 3.1 | 2.89 |
| `tails-ascending` | 12.1 | 9.4 | 7.9 | 2.74 |

With ascending keys the cluster did not reach the offered rate at 85%, and the balancer repartitioned all ranges every 4 s. The cause for `tails-date` was not examined.

| Row | Result |
| --- | --- |
| `burst` | p99 rose 1.27 times |
| `delete-burst` | 0.78 times |
| `greedy-reader` | 7.3 times, and 2.3 in an earlier run |
| `gateway-outage` | 88% of one gateway's capacity, which was 98% of the offered rate; balanced after 0.9 s |
| `lost-targets` | 78% of the offered rate. The longest wait was 13.6 s from the scheduled time, and 1.2 s from the first attempt |
| `4k-blocks` | WA 2.84 |
