# 0.4.0 on 48 gateways and 320 targets

## The question, written before the runs

On one machine, relayed replication and owner routing nearly double the rate behind limited links. **Does that gain hold at production's node count, and do the waits of 18 to 33 s end?**
One machine cannot answer that: it has neither 48 separate links nor the cores for 320 targets under load, and the earlier waits appeared only at this size.

| Part | Goal |
| --- | --- |
| The main job at 85% full, in 16 failure domains | 80,000 appends/s with owner routing. Random routing, 0.3.0 and bare TCP on the same machines |
| 2 million open trips | 400,000 appends/s for a minute, with the largest chunks that the links carry |
| Faults at 70% of the peak | No wait over 10 s, beyond a total outage and its backlog |
| 9+3 | Twice the data, and a destroyed target's repair under load |

The smallest cluster that answers it is that of [the earlier run](runs-on-machines.md): 48 gateways of four cores, 320 targets of one, 48 generators of two, and three machines of four for etcd and the controllers.
`bench/machine_run.py` is first rehearsed with processes, and then on a dozen machines, which checks what processes cannot: the relay's default, the libraries and the addresses.

## The first run: the gain did not hold

The build was 2cbe0b21 with profile-guided optimization, without the source changes of 0c42c9b9, which had raised write amplification, and with the coding command enabled.
Gateways had two threads, and targets 768 zones of 2 MiB in memory. Each figure is one run. A tenth of the gateways and a few targets lost half of their CPU time to the hypervisor, and they changed from minute to minute.
Rates are those of the period in which all 48 generators were in that phase. No history had a violation (36 million requests).

| Main job at 85%, closed loop with 6,144 requests | Appends/s | Longest wait | Failovers without a fault |
| --- | --- | --- | --- |
| Bare TCP, with the hops of random routing and direct replication | 49,300 | | |
| 0.3.0, random routing | 26,200 and 26,600 | 21 s | 317 |
| 0.4.0, owner routing | 30,100, then 24,300 | 14 s | 153 |
| The same without the detection of starved threads | 28,800, falling to 20,000 | 23 s | 27 |

| Open loop, offered | 20,000 | 30,000 | 40,000 | 50,000 |
| --- | --- | --- | --- | --- |
| Served | 20,000 | 29,700 | 29,700 | 24,800 |
| p99 | 0.3 s | 0.8 s | 5.1 s | 11.5 s |

Healthy gateways passed about half the bytes that they did under bare TCP, so their links were not the limit. The slowest few ranges were: they answered 3,500 requests per second with 503.

- **My first guess was the detection of starved threads.** It took a saturated link for a starved processor, moved all of a gateway's ranges to one other gateway, and then did the same there. That explains the failovers, but without it the rate was no higher.
- Per 2 million writes, gateways suspected a target 28,600 times, hedged 19,000 rounds and allocations, and sent 30% of the bytes directly because a relay's link was unconfirmed. Delays in a queue were being treated as faults, and the remedy added traffic.
- Write amplification was 4.4 to 5.9, against 2.2 with twelve targets of 1,024 zones.
- In the rehearsal on 13 machines, an open loop of small appends collapsed into 503s and retries at 80% of the closed loop's rate. [The write queue](write-queue.md) has the cause.
- With 9+3 the cluster held twice the data, and read all of it back after a target was destroyed. At 20,000 appends/s it answered 2.8 million attempts with 503, and writes waited up to 18 s.

The run also showed three faults of the script. Bare TCP's clients started before the slowest servers listened. Its hops were only those of 0.3.0. And the generators' measurements began up to 45 s apart, so that the sum of their rates was 31,300 while the cluster served about 22,000.

## The second run

The build was 6a7dd992, with [one write queue](write-queue.md), [load by capacity](gateway-capacity.md) and [fewer hedges](hedges-on-busy-links.md), and with an outdated profile. [docs/scale.md](../docs/scale.md#on-separate-machines) has the figures.
These were other machines, and slower ones: bare TCP with direct hops gave 39,700 appends/s instead of 49,300. 0.3.0 did not run on them. By the shares of that reference, the main job had 53% with 0.3.0, 61% in the first run, and 72% now.

- **Failovers without a fault fell from 153 to 14, and retries from 3,500 to about 150 per second.** The rate at 85% hardly changed.
- **Small appends rose from 0.2.0's 182,000/s to 399,000/s.** The closed loop reached 480,000/s for 10 s while it filled the trips.
- **My second guess, that slow owners limit the rate, was at best half of it.** Random routing was as fast as owner routing, so the gateways' links were not the limit. In about 10 s at 85%, gateways had GC copy 320 GB while the log wrote 72 GB.
  14,900 reservations of a zone failed and 12,800 succeeded, 21,500 unused standby segments were retired, and etcd took 10,600 root updates. At 70% fill the same cluster served 45,000/s without a failover.
- A target had about 42 free zones of 768. A zone of exactly 2 MiB holds 31 chunks, and so wastes 3%. Open segments take another 1%. That leaves GC about 5% of the space as garbage, instead of 15%. The shape was kept, because it is that of the earlier runs.
- Generators ended their warm-up up to 69 s apart, so with owner routing no period had all of them in the phase `measure`. That figure is from the 38 s in which all were in the warm-up at 85%.
- With 9+3, the fill rose from 22,700 to 30,600 appends/s, and its longest wait fell from 26 to 8 s. The load afterwards was 14,000/s instead of 21,000, so the shorter waits then are no comparison. The count of incomplete segments also includes those of slow targets that were excluded for a moment.
- 22 downloads were aborted with "no replica returned the record: it is absent". The generators' retries found no violation. I did not check whether those trips had just been deleted, which is [the likely cause](retained-chunks.md#the-aborted-downloads-on-368-machines). A [live one could be aborted so](bugs/moved-chunks-abort-a-delayed-download.md).

### Open: an overload that sustains itself

At 85% with file drives, the restart of all gateways left a backlog from which the cluster did not recover in the remaining three minutes, which had three more faults. It served 4,000 to 11,000 of 18,900 appends/s, and was `ok` in no sample.
The controller's log has 413 reassignments for "no three targets have stored the log's records", 109 for "etcd has not confirmed new log segments", 910 range changes, and 76 exclusions of targets. 24,000 requests were in flight.
0.2.0 had regained 28,000/s within 5 s of that fault, with eight failure domains and other machines.

The suspected loop is not confirmed: reservations fail at the targets' floors, a range that waits for a zone counts as stalled, its reassignment abandons open segments and needs zones and etcd, and the balancer takes the same waits for saturated owners.
[A later model](overload-after-a-restart.md) showed that the reassignments are a symptom, and removed them. No test reproduces the overload. The next question for these machines is whether it also happens at 70% fill, which separates the lack of zones from the reassignments.

**It does not.** On the same machines at 70%, and with 28,000 appends/s instead of 18,900, the cluster served the whole load through all six faults, and drained the backlog of the total outage at 38,000/s.
No range was reassigned for either of those two reasons. So the loop needs the lack of zones. The wait of 11 s after the restart of all gateways remains, and I did not trace it.

**Later:** the suspected loop was [mostly wrong](overload-after-a-restart.md), and after the fixes the overload [did not return](where-the-time-goes.md#48-gateways-and-320-targets-after-the-fixes).
