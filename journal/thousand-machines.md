# 0.4.0 on 500 machines, in place of 1,000

## The question, written before the run

**Does the cluster serve and fail over on 1,000 machines, and does it read 30 GB/s? Where does the time go at that size?**
One machine reads 5 GB/s over loopback, and cannot run 795 nodes under load. The [run on 419 machines](production-node-count.md) had 48 links, of about 290 MB/s each.

| Part | Goal |
| --- | --- |
| Verified reads of whole trips | 30 GB/s |
| The main job at 85% full, with owner routing | 80% of the smaller cluster's 596 appends/s per gateway, which is 61,000/s |
| Eight gateways and two targets are killed, then paused, at 70% of that rate | No wait over 10 s |

The smallest cluster that answers it has 128 gateways of four cores, 667 targets of one, 200 generators of two, and five machines for etcd and the controllers. Bare TCP runs on the same machines.

Three things were added for this run:

- Each generator stays in the phase `measure` until all have been in it for the whole duration. Before, their measurements did not always overlap.
- Every machine records its CPU time by kind, and each gateway the time that writes spend in each stage (`zonestore_write_stage_seconds_total`).
- `--routing keep-alive`. With a random gateway for each request, a closed loop gives all gateways the same rate, and so that of the slowest. Real clients keep their connections. The reads run with both.

## 1,000 machines could not be had

The provider refused more than 500. The run therefore has 500, and keeps what the goals depend on: the 128 gateways and the total capacity.
It has 241 targets of two cores and 2,124 zones instead of 667 of one core and 768, 128 generators of three cores, and three machines for etcd and the controllers.
It can answer the questions about reads and failovers with 128 gateways. It cannot show 1,000 machines, and its main job has another shape than the smaller cluster's.

## Results

The build was 480ccf3d, with an outdated profile. Each figure is one run, and [docs/scale.md](../docs/scale.md#on-separate-machines) has the main ones. No history had a violation (35 million requests), and all data was read back.
[Where the time goes](where-the-time-goes.md) has the main job's phases.

| Bare TCP | |
| --- | --- |
| Reads | 36.7 GB/s |
| Appends with owner routing and relays | 274,000/s |
| The main job's appends and reads, from those two rates | 175,000/s. Both at once gave 242,000 |

### Reads

| 6,144 streams over trips of 16 MiB | GB/s | Median; slowest 1% of the downloads | Gateways' CPU: own code; kernel; tunnel; idle |
| --- | --- | --- | --- |
| Kept connections, for 34 s | 37.7 | 2.3 s; 6.8 s | 4%; 7%; 47%; 41% |
| A random gateway for each request, for 49 s | 24.4 | 0.6 s; 36 s | 3%; 4%; 33%; 60% |

The gateways' caches served nothing. With kept connections the tunnels are the limit, as they are for bare TCP; the two figures were measured minutes apart, which explains 103%.
With random gateways, the streams collect on the slowest ones: a download took 18 s on the slowest tenth, against a mean of 3.7 s.
The goal is therefore met only by clients or load balancers that send less to a busy gateway. I added `keep-alive` for this run, so both figures stand.

### The main job decays without a fault

| Seconds since the start | 0 to 27 (fill) | 30 to 60 | 75 to 90 | 150 to 210 | 289 to 333 |
| --- | --- | --- | --- | --- | --- |
| Appends/s | 164,000 | 96,000 | 54,000 | 30,000 | 36,800 |
| Write amplification | 1.0 | 4.1 to 4.5 | 5.6 | 7.0 to 8.0 | 7.2 |
| Hedged allocations per gateway and second | 1.5 | 22 | 45 | 51 | 45 |
| Updates of roots in etcd per second | 600 | 2,000 | 3,100 | 3,000 | 2,900 |

A measurement of 30 s after the fill would have met the goal of 61,000/s. The decay showed only because two generators on slow machines prolonged the warm-up.

- **My first guess was etcd.** It took about 3,000 updates of 10 KB per second, its machines were 85 to 90% busy, and a transaction took up to 900 ms. But that was an effect.
- **My second guess was that GC saturated all targets' links.** The median target was half idle.
- The samples by target showed the cause. Seven targets, and later about 25, lost 20 to 50% of their CPU time to the hypervisor, and fell behind. They were then the only ones with free zones: 400 to 1,900 each, while the others had 26.
  Every range preferred them, which saturated their inbound links (200 to 280 MB/s in, with ten times the retransmissions). Their allocations and rounds were hedged and discarded, so they became emptier still.
- Those zones also counted as the cluster's headroom, so writes were never slowed. By the code, that also quarters GC's rate on the full targets.
- 106 ranges were reassigned because "no three targets have stored the log's records", which no other owner could improve.

At 25,300 appends/s, the same machines had a write amplification of 3.1, a median of 8.6 ms and a p99 of 73 ms, faults included.

### Faults

At 85% full with file drives, and at 70% of the decayed rate, the longest waits were 0.7 s for eight killed gateways, 0.5 s for two killed targets, 7.6 s for eight paused gateways and 4.9 s for two paused targets.
That load is 41% of the goal's peak, so it is an easier test than was planned.

### Other observations

- Under the fills and reads, the balancer made 1,016 changes in four minutes, and the controller lost one term.
- In the main job's fill, which is a closed loop of 16,384 requests on a new cluster with one range, writes waited up to 9 s.
- A rehearsal failed once, because a forked child held a pid file's lock while the next generator started. That cause is from reading the script; it did not recur.
