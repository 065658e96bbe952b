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
