# Operating a coded cluster

This covers the switch, segments that repair cannot restore, and production's zone size. [erasure-coding.md](erasure-coding.md) has the format.
All figures are from a machine with a load average of 80 to 130 on 32 cores, so only their ratios mean much.

## The switch

| Question | Decision | Rejected |
| --- | --- | --- |
| Where is the policy? | In `ClusterRecord`, with a version. The controller already polls that key, and a rebuild writes it in its last transaction | A key of its own, which needs both again |
| How do gateways get it? | In each heartbeat's directives. Version 0 means unknown: it neither codes nor rewrites | Treating an absent policy as `off`, which would make a thread that has not heard the controller expand its data 2.25 times |
| How does it survive the loss of etcd? | Manifests copy it, and the highest version wins. The first range checkpoints at once, and the command returns when any range has stored it | A checkpoint of every range: 2,300 at once, and one stalled range would block the command |
| Which segments are rewritten? | Those with more members than the policy, or fewer parity members. So 6+2 to 6+3 buys the durability, and 4+2 to 8+2 costs nothing | All that differ: a smaller k is also the normal output of small evacuations |
| When is a change refused for space? | If it raises the zones per data zone, and the data would then exceed 85% | Only `off`: 8+2 to 2+2 grows the data 1.6 times |

`SegmentRecoder` only requests evacuations, one at a time per range, so a rewrite has no copy path of its own. It pauses while writes lack zones.
Half of the simulator's `--coded` runs change the policy every few seconds during their faults. In 200 seeds that found nothing.

A drain is refused if it leaves fewer domains than the policy or the widest live segment has members. Repair could move the records to narrower
segments instead, but those take space that the drain's check of capacity does not count.

## A segment with fewer than k members

Its surviving data members hold chunks with a single copy, and repair cannot decode it. GC now moves those chunks, but only once the missing
members are declared lost or their drives are replaced. My first plan was to start after the grace period. But an outage of three racks of 20 makes
19% of the segments of a 10+2 code undecodable, by calculation, and none can be released, so the copies could fill the cluster. A rebuild counts
such segments, and takes a replica for a member only if its zone header agrees with the table.

## Reconstruction

| Problem | Change |
| --- | --- |
| A request of 2 MiB holds 18 MiB of inputs with 9+3, and a target admitted any number | A semaphore of 2,048 input records |
| It was decoded in one event loop iteration | It yields after each MiB of input |
| A member that is up but silent cost each request 60 ms | A target avoids it for a second, so only the first request waits |

The row `coded-trip-read` reads the same 32 trips with 32 streams, on 12 targets with 8+2 and without the chunk cache. It ran with
`--drive-mib 256 --duration 5 --cluster zone_size=2MiB` on two server cores.

| Run | Replicated | Coded | Two targets destroyed, during the repair | Longest wait |
| --- | --- | --- | --- | --- |
| 1 | 1.82 GB/s | 1.31x | 0.86x | 0.58 s |
| 2 | 2.05 GB/s | 1.31x | 0.64x | 0.46 s |
| 3 | 2.23 GB/s | 1.29x | 0.74x | 0.44 s |

Coded trips are faster probably because the conversion sorts their interleaved chunks, as any GC would. Against the coded rate, the degraded one is 0.49 to 0.66.

## Zones of 1 GiB

The rig's synthetic drives store chunks as references to the generator's pool, which parity is not. With `--code` the chunks are zeros and a stamp, so their
parity compresses too, and costs the same to compute.

`bench/production_rig.py --triples 3 --zones 30 --free-zones 27 --ranges 3 --ranges-per-triple 1 --vehicles-per-range 600 --chunks-per-trip 200
--threads 2 --code 5+2 --duration 4 --load 0.25`, on about 90 GiB of data. Rates are for all targets together.

| Scenario | MB/s beside ingest; alone | Append p99 before; during |
| --- | --- | --- |
| `repair` of a lost target, bytes read, two runs | 233; 349, and 298; 428 | 7.6 s; 4.6 s, and 0.3 s; 3.6 s |
| `conversion` to `off`, bytes written, before the change below | 457; 1,021 | 1.8 s; 3.2 s |
| The same after it | 168; 124 | 2.7 s; 3.6 s |

**The cores were saturated before each scenario began, so these runs do not show what repair costs ingest.** They show that every read was
right, that repair keeps two thirds of its rate beside ingest, and that a cold chunk still costs 1.12 drive bytes per byte.

`coding off` was effectively unpaced. `CollectionPacer` lets copies free 125% of what the log writes, and a rewrite that frees nothing counted
as freeing 1%. It now counts as freeing its size. A conversion backlog was already paced: on an idle cluster a data member is written at 60 MB/s,
and no conversion had ended after 110 s. The coded data of these runs was therefore written by a build without that pacing.

## Conversions that restarted

With zones of 1 GiB, a conversion takes two minutes on an idle cluster. While another cluster shared the rig's cores, eight failed within four minutes, and none succeeded. Alone, none failed.
My guesses were the timeout of 5 s for a paced batch, and the eviction of active zones. Both were wrong: the three failures that I logged said that the parity's target had sent no reply for about 2 s.

| Cause | Fix |
| --- | --- |
| A gateway probed the target of a long call only if one of its checks fell between 50 and 100 ms of silence. After a late check it asked nothing for up to 2 s, and then allowed 30 ms for an answer. Repairs had the same fault | It probes at any check after 50 ms of silence, unless it has done so |
| One failed request of over a thousand discarded all members | A step is repeated, because targets skip the records that they have |

A unit test shows the first cause. That it explains the logged failures is an inference from their message, since a starved target would give the same one. The second fix covers both.
A step is repeated for as long as the earlier steps took, which is the cost of a new output. So the limit scales with the zone size, and an output of small zones still fails at once.
A repeated parity step waits for the copy that still runs at its target. If that has failed, it reads all rows again.

## Repair against ingest

These are three alternating runs on an idle machine with 32 cores, of `production_rig.py` with the options above and `--scenarios repair`. The control has three replicas and `--free-zones 22`.
Nine targets take 2,800 appends/s and 211 MB/s of reads, which is a quarter of production's load per target.

| | Three replicas | 5+2 |
| --- | --- | --- |
| MB/s read for the repair, beside ingest | 3,183; 3,210; 3,153 | 3,847; 3,856; 3,429 |
| The same alone | 2,927; 3,043; 2,923 | 4,209; 4,279; 4,054 |
| Append p99 before the loss, ms | 18.7; 18.4; 18.7 | 18.4; 18.4; 17.7 |
| The same during the repair | 19.7; 19.5; 19.7 | 20.7; 20.2; 21.2 |

Every append was served, the p99 rose by 12%, and repair kept 90% of its rate. It restores a fifth of what it reads, so a target takes four times as long as with replicas.

The first runs showed a p99 of 110 to 180 ms. The rig read coded zones on the thread that also serves its appends, whereas aged zones have their own. Now both use that one.
I also charged a destination for the whole duration of a decoded batch, because it receives k times what it writes. The loaded machine hid any effect, and these figures do not need it.
It may matter when one empty target gets most of a repair, which was not measured.

## Not built

| Idea | Reason |
| --- | --- |
| Repairing several members of a segment from one read | It would save 40% of the reads after two of 12 targets are lost. Among 320 targets, only 3% of a lost target's segments also have a second given one |
| Protecting members from the eviction of active zones | A zone takes a slot only at its first append, so waiting parity members hold none, and finished data members are the first to be evicted. The cluster on QEMU's ZNS device, with 14 slots per drive, codes its data |
| Reading the decoder's own member without an RPC | A call to the own address stays in the process, and it is one of k reads |
