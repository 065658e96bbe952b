# Independent check of the promises

## Problem

The simulator and the load generator were written alongside the product and may share its assumptions. `tests/audit`
is a third recorder and checker with no code in common. It was written separately from the product, but
its model was written after a reading of the write validation code.

## Setup

Twenty virtual machines with a 2 ms round trip: three with etcd and a controller, four gateways of two cores, twelve
one-core targets in six failure domains, and one client. Each target had two file drives of 384 MiB with 2 MiB zones.
The network ran through tunnels that use the machines' cores, so rates are low and vary. Each row is a single run.

Schedule S, 170 s: clock offsets of +5, -7 and +60 minutes; a paused gateway; power loss on a gateway, two targets and
a control machine at once; four partitions (a gateway from its peers and the controllers; one-way from all targets to a
gateway; a minority with a controller, a gateway and two targets; between two gateways); a disk capped at 20 operations
per second while a gateway loses power; a control machine, a gateway and a target paused at once; power loss on every
server. Its load was `fleet` at 250 appends/s and 72% fill, plus the audit, which raised the fill to 83%.

## Runs 1 to 8

**No run lost data or gave a stale or wrong answer. Every run had writes that waited longer than 10 s.**

| Run | Faults and code | Audit attempts | `fleet` requests | Longest audit wait, and count over 10 s | Longest `fleet` wait |
| --- | --- | --- | --- | --- | --- |
| 1 | 17 random power losses, pauses and partitions; 800 appends/s at 80% | 1,108 | 221,602 | 26 s, 2 | 33 s |
| 2 | S | 99,544 | 140,405 | 10.3 s, 1 | 17 s |
| 3 | Two targets and a gateway destroyed and replaced at 85%, on the data of run 2 | 4,904 | 21,702 | 32 s, 9 | 30 s |
| 4 | S, with fixes 1 and 2, and unrelated changes to GC and write admission | 59,122 | 140,925 | 39 s, 29 | 16 s |
| 5 | S, adding fix 3; stopped before the last fault, with no read-back | 58,065 | not checked | 19 s, 3 | not checked |
| 6 | S, adding fix 4 | 73,631 | 141,043 | 45 s, 14 | 23 s |
| 7 | S, at 89524e0 with a build fix | 128,089 | 137,761 | 14.9 s, 2 | 25 s |
| 8 | The same binary, fill and load on a new store: 11 random faults, then two targets and a gateway destroyed and replaced | 89,138 | 166,775 | 62 s (timeout), 61 | 31 s (timeout) |

The audit's waits exclude the time for which every server was off; those of `fleet` include it. In runs 1 and 3 `fleet`
gave up on some writes after 30 s. Its checker reported 179 and 22 violations; the few that were read were those
timeouts. After run 3, two more targets lost power, and every audit key of runs 2 and 3 was read back correctly and
listed replicas in three failure domains. In run 6, apart from the total power loss, no audit GET, HEAD, LIST or DELETE
waited longer than 6.2 s.

Run 1 offered more than GC could sustain on these machines (about 600 appends/s), so later runs used a lower rate; it was
not repeated. It also got 507 at 80% fill. In run 3 repair filled the ten remaining targets to 90.4%, and writes got 507
for 30 s. The test for a full cluster and the repair ceiling changed before run 8.

## Fixes

1. **A slow disk stalled all writes for 14 s** (run 2). Probes need no drive I/O, so the target was trusted again 20 ms
   after each hedge. Targets now report their write latency, and gateways avoid one that is much slower than most.
2. **Recovery could leave a committed record with fewer than three copies.** Found by reading the code. It does not wait
   for closed segments, yet assumed that a record's only reported location was its complete one. A unit test covers it.
3. **The balancer made 55 changes in under three minutes** (run 4), often of all eight ranges, because the hot keys
   shift. Each abandons partly filled segments. It now slows down while free zones are scarce: 36 changes in run 5.
4. **GC stopped for 5 s when a gateway became silent** (run 5: under 5 victims/s, against about 50). The likely cause is
   that polls for shared segments waited 3 s for each of its ranges. They now wait 400 ms.
5. **With fix 1, logs stopped for 8 s, some 12 s after the disk became slow** (run 6; 5 s in run 4). The likely cause is
   that GC counted the slow target's zones as gained although writes avoid them. It no longer does. In run 7 the slow disk
   caused no wait above 1.1 s.

It was a wrong guess, three times, that the next fix would bring the waits below 10 s. The runs show no gain in the
longest wait from fixes 1, 3 and 4, and run 2, before them, was the best.

## Runs 7 and 8

These include the fixes of [stalls-under-faults.md](stalls-under-faults.md), but no commit after 89524e0, such as those
that let recovery reset unlisted segments. Both ended at 83 to 84% fill. No limit or checker changed.

| Promise | Evidence | Run 7 | Run 8 |
| --- | --- | --- | --- |
| P1 | Every audit key read back and located in three domains, then again with two targets off; `fleet` verified its 2.3 GB | Met | Met |
| P2, P3, and no stale answer (P4) | Both histories are linearizable: `bench check --max-wait 0` and the audit's safety checks report nothing | Met | Met |
| The 10 s of P4 | Waits over 10 s in the audit and in `fleet` | 2 and 282, all at or after the total power loss | **Missed:** 61 and 980 |

Both checkers therefore fail both runs, on availability alone. Every wait over 10 s was a write. `locate` found no key
28 times; added to the histories as reads, those answers are linearizable too.

| Run | Fault | Longest audit wait | Longest `fleet` wait |
| --- | --- | --- | --- |
| 7 | A minority with a controller, a gateway and two targets | 6.9 s | 7.8 s |
| 7 | Every other fault before the total power loss | 4.0 s | 2.5 s |
| 7 | Total power loss, including its 7.2 s | 10.7 s; 9 over 10 s | 24.8 s; 282 appends over 10 s, the last ending 18 s after the restart |
| 7 | None: requests that began 25 s or more after the restart | 14.9 s for a 5 MiB part, 12.4 s for a 2.3 MB PUT | 9.2 s |
| 8 | Three power losses, five pauses and three partitions, each of one machine | 2.9 s | 1.6 s |
| 8 | Two targets in different domains and a gateway destroyed | 62 s; 2 writes timed out | 31 s; 11 writes timed out |

In run 7 the backlog had not drained when the load ended, 40 s after the restart: measured from their scheduled times,
appends still took up to 14 s. The gateways' most frequent warning was that GC had not freed enough zones.

In run 8 the empty replacements started after 47 s and 92 s (targets) and 134 s (gateway). Writes that began within 5 s
of the loss already waited up to 16 s. `fleet` fell to about 110 of its 250 appends/s, the audit got 507 from 42 s to
94 s, and the last wait over 10 s ended at 128 s. Reads and deletes waited at most 2.1 s meanwhile. Health returned to
`ok` with no operator command. The live data equalled 99% of the ten remaining targets, so the 507s are expected, but the
long waits began well before them. Run 8 is no better than run 3, although their loads are not comparable.

## Runs 9 to 16

These follow [deferred replicas](deferred-replicas.md), the chunk cache, load shedding and the new file format. The shape and
the rate are unchanged. The audit adds about 0.7% of fill every 10 s, so each run ends fuller than its fault began. Waits
count from the restart if every server was off.

| Run | Commit | Faults, and the fill at the last one | Audit attempts | `fleet` requests | Longest audit wait, and count over 10 s | The same for `fleet` |
| --- | --- | --- | --- | --- | --- | --- |
| 9 | e0b7ee9 | S, 83% | 134,755 | 139,989 | 6.6 s | 5.7 s |
| 10 | e0b7ee9 | Total power loss during the first pass over the files; one of six domains cut off for 30 s, 83% | 64,001 | 103,955 | 4.7 s | **13.4 s, 16** |
| 11 | e0b7ee9 | Two targets and a gateway destroyed and replaced, 83% | 28,047 | 119,571 | **62 s (timeout), 24** | **34 s (timeout), 3,036** |
| 12 | 7888110 | 18 random faults, with waits of up to 2.9 s; then as run 11, 80% | 128,942 | 138,488 | **62 s (timeout), 48** | **34 s (timeout), 3,473** |
| 13 | 2034814 | The domain cut off, 83% | 76,534 | 103,387 | 6.6 s | 2.6 s |
| 14 | 2034814 | As run 11 | 43,408 | 109,678 | **61 s (timeout), 86** | **33 s (timeout), 2,693** |
| 15 | bd1dc06 | S, 81% | 125,541 | 140,310 | 4.7 s | 6.8 s |
| 16 | bd1dc06 | The domain cut off, 83% | 82,946 | 103,024 | 2.0 s | 1.5 s |

`bench check` includes the 7 s for which every server was off. It therefore reported 2 waits of up to 10.8 s in run 9, and 32 of
up to 13.7 s in run 15. The destroyed targets were not repeated at bd1dc06.

No run lost data or returned stale or wrong bytes. After runs 9, 11 and 15 every audit key was also read with two targets off and
with restarted gateways, whose caches were empty. The safety checks reported:

| Run | Report | Verdict |
| --- | --- | --- |
| 14 | A retried CompleteMultipartUpload returned the ETag of a later append by another client | **A wrong answer.** The first attempt had applied, and its gateway was destroyed. The content was right |
| 12 | Two ranged reads succeeded with an unknown `If-Match` | The [model was wrong](fault-test-review.md): the store had issued those ETags for repeated appends |
| 13, 16 | `locate` showed two replicas of one object, 23 s into the partition | It omits lost targets. The objects were last written 5 s before and 0.8 s after the partition began, and had three replicas at the end. The check is unchanged |

**Run 10** had no wait above 1.9 s during the partition. The long ones began just after it, at 87% fill, while `fleet` still got its
rate on average. Each had 9 to 12 failed attempts. The owner orders throttled writes by their first attempt, but its slow responses
shrank the senders' windows, where a retry loses its position. b1d86a1 changed that before run 13.

**Two destroyed targets still break the 10 s.** The empty replacements started after about 51 s and 96 s.

| Run | Writes first waited over 10 s if they began | After the first replacement |
| --- | --- | --- |
| 11 | 20 to 30 s after the loss, with the ten others 90% full | About 70 appends/s. The 507s began only now, at 86% fill |
| 12 | 4 s after the loss. The reported fill rose from 81% to 87% in 5 s, possibly through the repair of segments with one copy | About 100 appends/s, and 507s |
| 14 | About 40 s after the loss, at 91% | From 190 down to 75 appends/s, and 507s. The load then filled the repaired cluster to 92%, where writes got 507 |

While a target is lost, one empty replacement therefore does not relieve the others. Reads and deletes waited up to 9.5 s in run 11.

## Runs 17 to 25

These follow the changes of [lost-capacity.md](lost-capacity.md), and those to the last free zones, the read window and GC's
pacing. The shape, rate, audit and checkers are unchanged, and each run has a new store. S was written again from its description
above: it starts at 75% fill, pauses two targets instead of one, and has every server off for 8.7 s. Only run 22 had a
profile-guided build. Waits count from the restart if every server was off.

Schedule F fills the cluster to 92 or 93% with appends that are sent only once. It then pauses a gateway, cuts one off, and cuts the
power of a gateway and two targets, and then of every server. Finally it deletes those objects. Meanwhile other clients read, delete
and repeat acknowledged appends. Schedule D destroys two targets and a gateway, and replaces them in turn.

| Run | Commit | Faults, and the fill at the last one | Audit attempts | `fleet` requests | Longest audit wait, and count over 10 s | The same for `fleet` |
| --- | --- | --- | --- | --- | --- | --- |
| 17 | 302ffd8 | F, 91% | 47,891 | 128,964 | Writes timed out while full | The same. **Reads and deletes: 21 s, 90** |
| 18 | aad7927 | D, 81% | 58,063 | 136,375 | **20.5 s, 5** | 6.8 s |
| 19 | aad7927 | S, 84% | 101,831 | 131,459 | **31.4 s, 3** | **10.2 s, 1** |
| 20 | aad7927 | F, 92% | 66,849 | 133,366 | Writes timed out while full; others 1.7 s | Writes 29.7 s while full; others 1.4 s |
| 21 | aad7927 | 25 random faults, 86% | 142,786 | 131,102 | 8.0 s | 6.1 s |
| 22 | 666a3f3, before the changes | S, 83% | 105,562 | 130,833 | **10.1 s, 1** | 6.4 s |
| 23 | bc504e2 | S, 85% | 98,620 | 131,101 | **22.1 s, 5** | **10.6 s, 1** |
| 24 | 5551c9e | S, 83% | 105,197 | 130,692 | 7.2 s | 6.6 s |
| 25 | 5551c9e | D, 81% | 59,815 | 136,090 | **15.4 s, 1** | 7.3 s |

**No safety check of either checker reported anything.** Every audit key and every object of `fleet` was read
back. After runs 18, 23 and 25 that was repeated with two more targets off and restarted gateways. With the outage included, both checkers
fail every run of S: `bench check` reported 254, 608, 90 and 254 waits, of up to 16.5 s.

**The backlog after a total power loss can exceed 10 s at 83 to 85%.** No earlier fault of S caused a wait above 7.6 s, and reads
resumed about 2 s after the restart. Then `fleet` sent its backlog, GC throttled the writes, and bodies of 2.7 to 5.2 MB repeatedly
exceeded the audit's 1.5 s timeout. In runs 19 and 23 the reported fill rose to 90% in about 30 s, and fell by 3 to 4 points as soon
as those requests ended. On a local cluster, ten uploads of one 5 MiB part kept 50 MiB live until the upload was completed, whereas
ten truncated ones kept nothing. Retries of parts therefore probably prolong the throttling that causes them. The wait follows
the fill as much as the commit, so these four runs neither show nor exclude a regression.

**Two destroyed targets no longer stop ingest.** In run 18 the replacements started after 58 s and 105 s (targets) and 147 s.
`fleet` kept at least 172 appends/s in each 5 s, against about 70 in runs 11 and 14, and no write timed out or got 507. The five
long waits came after the first replacement, once repair had filled the eleven targets to 88 to 90%. They got only 503s and timeouts.
Four began within 4 s of two changes in which the balancer redistributed nine ranges, and the audit's 503s rose from 8 to 73 per 5 s.
Four had bodies of 3.8 MB or more. Each spent 3 to 4.5 s on connecting to the destroyed gateway. Run 25 was similar: at least
200 appends/s, and one 5 MiB part that waited at 90% fill.

**A full cluster** (run 20) answered all 433 repeated appends with 200. No read saw an effect of the 7,647 attempts that got 507.
The last 507 came 2 s after the deletes began. Two of the audit's writes waited over 10 s without a 507, while two targets were
within their grace period.

**Run 17's slow reads were the generator's fault.** Its 0.5 s timeout is shorter than the second before a refusal, so it closed 66,000
connections and exhausted its source ports. Its event loop stalled for seconds, while the audit's reads waited at most 1.6 s. With
`tcp_max_tw_buckets` at 4,096 on the client, as in all later runs, that did not recur.

**Run 21** drew power losses, one-way partitions, a pause, gateway links capped at 150 Mbit/s, and three wiped drives. Its longest
wait spans two consecutive power losses of all control machines.

## Power loss of a file drive

The machines' power loss keeps every `O_DIRECT` write and tears no block, so it says little about end markers.
`file_drive_power_loss_test.cc` tears all writes in flight, those of the zone table included, among concurrent appends, finishes
and resets. 11,700 power losses lost nothing. Each of five planted bugs failed it within 60 power losses: no upper bound without
a marker, completion before an earlier table write, no table write at 4 MiB, concurrent table writes, and erasure before the
Empty state is stored.

## Open at 0.1.0

- Writes can wait over 10 s without a 507 while GC throttles them at 83 to 90%. The data turns over in under three minutes here;
  larger drives were not tried.
- A replaced part stays live until its upload ends.
- The balancer still changes many ranges at once at 90% fill.
- A large body that exceeds the client's 1.5 s timeout restarts from its first byte. The longest audit waits are of that kind.
- The audit's clients do not avoid a silent gateway, so their rate falls during such a fault.

Since 7d10ccb, a completion that is repeated after an append gets `NoSuchUpload`. An integration test covers that. Runs 17 to 25
did not reach that case.

## Version 0.2.0

A language model that wrote none of the product listed the promises again, this time from the words of P1 to P4, without the exceptions
in docs/promises.md.

| Promise | Check | Change |
| --- | --- | --- |
| P1: three targets in different failure domains | `placement`, from `locate` | None |
| P1: survives two failures and gateway crashes; P3: GC removes no live chunk | `read_back`, with two targets killed and every gateway restarted | None |
| P2: new content through every gateway, in order, with no gap or duplicate; P3: 404 after a DELETE; P4: never stale | `linearizability` | None |
| P2 and P3 for a request that was retried | `late_attempt`: no attempt takes effect after the final response to its request | New. The documented bound exempts large bodies, the first second, and keys with no later mutation |
| P4: a retryable error, for at most 10 s | `status`, `availability` | A 503 needs `Retry-After` |
| A legal hold blocks deletes and overwrites, survives appends and tags, and ends only when lifted | `linearizability` | New requests and model state |
| An empty final append closes a trip | `linearizability` | New |
| Conditions, ranges, checksums, ETags, LIST; refused requests have no effect | `linearizability`, `etag`, `list_page` | None |
| Expiry, copies, bucket deletion, credentials, the rebuild of etcd | Not audited | The simulator and the integration tests cover them |

Each new rule rejects a history in `test_checker.py`. With gateways paused for 0.5 to 3 s on one machine, 0.1.0 had five violations in
42,542 attempts, all of which only `late_attempt` found. The new code had none in 135,962.

### Runs 26 to 31

Three stores ran side by side, each on twenty machines as above, with drives of 768 MiB. `fleet` filled them to 82.5% and then sent 350
appends/s, instead of 250 at 72 to 75%. The audit's 32 clients raised the fill to 87%. The builds had no profile.

- **S**, six domains: clock offsets of +5, -7 and +60 minutes; gateways paused for 6 s and 2 s; a gateway cut off from the servers, from
  everything, from one gateway, from the client, and one-way from the targets; power loss on a gateway, two targets and a control machine;
  a domain cut off for 30 s; two targets paused; power loss on every server, with ten targets booting 12 s late.
- **R**, three domains: twice, two targets paused and then a power loss on every server, with two domains booting 25 to 40 s late.
- **D**: two targets in different domains destroyed, one gateway crashed with them and another 10 s later. Empty replacements started after 77 s and 128 s.
- **O**, on each store afterwards, with the audit alone: drives copied, 4 s of writes, power loss on every server, the copies restored, and
  those targets booted first.

Waits count from the last boot if every server was off.

| Run | Commit | Schedule | Audit attempts | `fleet` requests | Wrong answers | Longest audit wait, and count over 10 s | Longest `fleet` wait |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 26 | dc9fb8d | S | 58,822 | 282,387 | **4** | **51 s, 5** | **16 s** |
| 27 | dc9fb8d | R | 30,990 | 283,449 | 0 | **21 s, 7** | **11 s** |
| 28 | dc9fb8d | D | 57,130 | 329,463 | 0 | **61 s (timeout), 9** | **14.5 s** |
| 29 | dc9fb8d | O: two targets in two domains; the others 15 s later | 34,880 | | 0 | 3.3 s | |
| 30 | dc9fb8d | O: two targets in one of three domains; the other domains 35 s later | 22,520 | | 0 | 2.2 s | |
| 31 | dc9fb8d | O: one target; the others 3 s apart | 25,750 | | 0 | 2.1 s | |

**Run 26 lost acknowledged writes to late PUTs.** During the 5 s partition between the client and one gateway, four PUTs timed out, succeeded
elsewhere, and were followed by other writes. After the partition TCP retransmitted them, and they executed 5.5 s after their connections were
closed. The gateway had neither stalled nor lost its peers. docs/promises.md allowed this; P2 does not. [late-mutations.md](late-mutations.md) has the fix.

**The long waits were writes that GC throttled,** at 85 to 92% fill, after a total power loss or with targets missing. In run 26 under 2% of the
zones were free for 70 s after the restart, until the load ended. The longest had bodies of 1 to 5 MB. Each piece of such a body queues again,
so it exceeded the client's 1.5 s timeout up to 40 times.

The rollbacks of runs 30 and 31 went undetected, and recovery waited for the other targets. In run 29 three of the four drives were
recognized as stale. At 87% fill repair then lacked space, and 845 segments stayed under-replicated until those drives were erased, two minutes later.
`locate` omits lost targets, so `placement` reported objects in runs 28 and 29 while targets or drives were lost.

A mistake: S and R were meant to include the rollbacks, under `fleet`. Copying the drives of a paused target outlasted the pause, so nothing was restored. O replaced that.

### Runs 32 to 34

These repeat S, R and D after the last changes to the product: 7244343 for the late PUTs, and 3757c82 and 4f66de7 for the throttling.
The drives were now copied to memory, which shortened those pauses from over 10 s to about 1 s, so the waits of S and R are not strictly comparable.
Each total power loss therefore had its rollback under full load: two targets lost 5 to 6 s of writes, undetected, and booted first.
D began with three more partitions between the client and a gateway, of 2 to 4 s, two of them one-way.

| Run | Commit | Schedule, and the fill at its end | Audit attempts | `fleet` requests | Wrong answers | Longest audit wait, and count over 10 s | The same for `fleet` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32 | 1646dfc | S, 89% | 84,788 | 282,925 | 0 | **12.5 s, 1** | 7.1 s |
| 33 | 1646dfc | R, 87% | 71,712 | 283,273 | 0 | 4.9 s | 6.1 s |
| 34 | 1646dfc | D, 88% | 70,713 | 329,653 | 0 | **40 s, 4** | **17.4 s, 53** |

**Neither checker found lost data or a wrong answer.** `fleet` verified its 5.3 GB each time. Every audit key was read back, and
again with two targets in different domains killed and all gateways restarted. In run 34 `placement` reported two objects while the destroyed targets were lost,
and none after repair.

**The 10 s of P4 are still missed for writes.** All five long audit waits were parts of 5 MiB. In run 32 one followed the total power loss at 88%.
In run 34 the first append over 10 s ended about 70 s after the loss, with the ten other targets 91% full, and more followed each replacement. That is no better than
run 28, which had 11. No read or delete waited that long outside a total outage.

### Data stored by 0.1.0

Three times, 0.1.0 filled a local cluster of eight targets with file drives to 84 or 85%, under `fleet` and the audit. One target was killed, and 4 s
or 27 s later every process. The new code, in the last run that of 1646dfc, opened it without that target. All 1,699 to 1,790 objects of `fleet` had the
sizes, CRCs and ETags that 0.1.0 read from a copy. Their contents were unchanged after the target's return, two rewrites of about half of them, and
the loss of two other targets. The audit's histories passed 0.1.0's checker.

### Not checked

TLS and proxies on separate machines; stopped clocks; zones of 1 GiB; and two undetected rollbacks beside a third replica that
boots later than the restart grace period, which [can lose writes](witness-rule.md).

## After the rewrite of the write path

Another language model that wrote none of the product compared the table above with P1 to P4 and docs/promises.md. It found one new
promise without a check: one wrong clock does not backdate a write. `date` now requires Last-Modified to be at most 3 s before the start of every PUT
that was acknowledged before the read. To confirm that the checker can fail, 138 responses of a recorded history were replaced, one at a
time, by wrong bytes, a 404 or an earlier response. It rejected all 138.

### The same requests to the old and the new code

A temporary script sent the same requests to dde1f14 and to the code before the rewrite, and made 41,000 comparisons. It varied keys,
headers, offsets, conditions, checksums, `aws-chunked` trailers, retries, copies, uploads, bodies of up to 9 MiB, TCP segmentation and malformed heads.
It then killed every gateway and target of the new code, and compared each object with its state before. About 8,000 comparisons showed only a 403, because
the script's first version signed encoded keys wrongly. There was no crash and no wrong answer, and two differences:

| Request | Before | Now |
| --- | --- | --- |
| A folded line after an empty header value | Accepted | 400 |
| `Transfer-Encoding: gzip, chunked` and a second framing header | 400 | 501 |

### Rehearsals in network namespaces

One busy machine ran the twenty hosts, with drives of 320 MiB and 100 appends/s. No checker found a wrong answer.

| Commit | Faults | Result |
| --- | --- | --- |
| dde1f14 | A short S | Unrelated programs exhausted the memory. During that stall two etcd members panicked, and nothing restarted them. The audit's history was not checked |
| e6b8386 | The same | 30,049 audit attempts, which waited at most 2.6 s |
| e6b8386 | R | 41,012 attempts and 9.3 s. `fleet` waited 12.5 s around a restart of all gateways. The machine was overloaded then: etcd had been unavailable before the first fault |

etcd 3.4.23 had dereferenced a nil zap logger in `sendReadIndex`. `cluster up` already selected that logger, and docs/deployment.md and
`bench/machines.py` now do. A lost majority alone did not reproduce the panic. A pause of 8 s at the entry of `raft.(*node).ReadIndex`, set with
gdb, does: with the default logger, three of three members panicked in `sendReadIndex`, after 1, 5 and 8 pauses. With `--logger=zap`, three
members survived 42 pauses, in 16 of which they logged `failed to get read index from Raft` instead.

A wrong guess: the balancer starts changes while etcd has no majority, which seemed to stop reads. In a directed run those changes timed out, and all
217,000 HEADs succeeded.

### Runs 35 to 37

Three stores of d2487f3, built with the profile, ran side by side with the shape, fill and rate of runs 32 to 34. Each is a single run of 265 s.

- **S**, six domains: clock offsets of +5, -7, +60 and -60 minutes; gateways paused for 2, 6 and 15 s; a gateway cut off from the servers, from
  the client, and one-way from the targets; power loss on a gateway, two targets and a control machine; a domain cut off for 30 s; power loss on every
  server. Two targets in different domains then booted with drives that were 7 s old, and the others 10 s later.
- **R**, three domains: two targets paused; all gateways killed; power loss on every server, after which one domain booted first, with two such targets, and
  the others 21 s and 36 s later; a control machine and a gateway killed.
- **D**: gateways paused for 1 to 8 s; two targets killed; two targets destroyed and two gateways killed. Empty replacements started after 77 s and 128 s.

Waits count from the last boot if every server was off.

| Run | Schedule, and the fill at its main fault and end | Audit attempts | `fleet` requests | Wrong answers | Longest audit wait, and count over 10 s | The same for `fleet` |
| --- | --- | --- | --- | --- | --- | --- |
| 35 | S, 89% and 95% | 126,831 | 230,461 | 0 | 3.2 s | **16.3 s, 42** |
| 36 | R, 86% and 92% | 147,961 | 229,012 | 0 | 4.3 s | 4.6 s |
| 37 | D, 85% and 89% | 95,112 | 227,644 | 0 | **60 s (timeout), 25** | **32 s (timeout), 1,639** |

**Neither checker found lost data, a wrong answer or a backdated write.** `fleet` verified its 5.3 GB each time. Every audit key was read back, and
again with two targets in different domains killed and all gateways restarted. In run 36, 932 requests of `fleet` timed out during the 43 s outage.

**The 10 s of P4 are still missed for writes.** The audit's reads and deletes waited at most 3.1 s. In run 35 the long waits followed the
total power loss, at 90 to 94% fill. No earlier fault made `fleet` wait over 2.8 s.

**Run 37 is worse than run 34,** which had 53 long waits of up to 17.4 s. The first one ended within 18 s of the loss instead of after 70 s. The ten other targets
were over 92% full within 30 s. Writes got 507 from 46 s to 85 s, and 242 of `fleet`'s timed out. Its long waits ended within 21 s of the first replacement, and health
returned to `ok` without an operator. The live data exceeded the capacity of ten targets in both runs. Why this one filled sooner was not determined.

**Run 35 ended with 425 under-replicated segments, and fails `placement` for 61 objects.** All were written before the power loss. One of the two rollbacks was detected.
The other eleven targets then lacked the space for repair, and the two stale drives were still not erased when the observation ended, 116 s after their boot.
The count had reached its last minimum about 40 s before, so the 60 s timeout for blocked repair had not elapsed. The immediate erasure of 15ea668 did not occur.
In run 37 `placement` reported two objects while the destroyed targets were lost, and none after repair.

The audit completed more requests than in runs 32 to 34, so it filled the stores further than intended. The limits under [Not checked](#not-checked) remain,
and no commit after d2487f3 was audited.
