# A gateway sends each payload once

## Problem

On separate machines the gateways' links limit the cluster. In 0.3.0, 5.53 chunks left a gateway per append, and 4.62 with owner routing. Three of them were replicas.
A prototype that sent a round to one target doubled the link-limited rate. It blamed that target for every failure, and caused 3,290 retries while 72 targets connected to each other.

## Design

| Part | Job |
| --- | --- |
| `target/relay_service` | Forwards the request to the other two targets, runs its own handler of `kAppendRecords`, and returns the three encoded replies or errors. It checks and decides nothing itself, so seals, checksums and each target's time work as in a direct call. The payload is shared, not copied. At most 64 MiB are pending |
| `segment/replicated_append` | One append to three replicas by either route. It sends directly what the relay refused or could not send |
| `segment/target_monitor` | Remembers which links between targets work. The relay passes late forwards to its `LinkMonitor` |

Hedges, barriers, rounds with at most 1 KiB of payload, and rounds over an unconfirmed link go directly. The threshold is an estimate, and was not tuned.

**Which target is late?** A relay that has not replied may be paused, or may be waiting for a paused target. Only the last option was built.

| Option | Assessment |
| --- | --- |
| The other two reply to the gateway | The best latency, but ten messages instead of six, and each target must match a payload with a request |
| The relay replies after a deadline | A round that is merely slow then needs a second reply, and the relay needs the gateway's hedge delay |
| Probe all three | A slow drive answers probes |
| Send the round again directly | It quadruples the traffic when the link's queue is the cause |
| After half the hedge delay, ask the relay | No cost while rounds are timely. Without an answer the relay is suspected, and otherwise the replicas that it names. On a saturated link there was one such request per 130 appends |

The question follows the round through the same queue, so it may arrive just after it, when no replica has had time to answer. The relay therefore waits until it has had the round for half a hedge delay.

**One rule for new and for failed links.** A gateway thread relays over a link only after the relay has sent 10,000 bytes over it, and a late or failed forward withdraws that. The test runs in the background
while rounds go directly, so no round waits for a connection between targets. A new cluster of 72 targets had no retry in its first 4 s, and relayed 86% of the bytes. A failed link costs each thread that had confirmed it one hedge. With a lifetime of 10 s for a confirmation,
4% of the bytes went directly at 1,800 appends/s. With 60 s it is under 1% at 9,700/s.

**The relay is the replica with the lowest random id.** One relay per triple would need a third of the connections, but leaves all the work of a three-target cluster to one target.
Rotating it by round would reorder a segment's records. Nine targets relayed 138 to 192 MB each in one sample. A target connects only to its partners, of which the bounded triples give it about 320 at most at any size. That is calculated, not measured.

**What else leaves a gateway.** Checkpoints, with their index tables, are 0.3% of the log's bytes, so they stay direct. Parts and large bodies are log records, and are relayed.
Of the 2.44 chunks, the workload's reads are 1.15, its appends and PUTs 1.05, and packet headers 0.1. The rest was not measured separately; it includes forwarded PUTs and each trip's first append.

## Results

An idle machine with 32 AMD EPYC cores, at f24086b1. Runs of the two kinds alternated. The link rows of 0.3.0 are from [benchmark-rows.md](benchmark-rows.md).

| | Direct | Relay |
| --- | --- | --- |
| `link-limited-owner`: appends/s; chunks out | 6,336; 4.63 | 9,720, 9,913, 9,544; 2.44 |
| `link-limited` | 0.3.0: 5,044; 5.53 | 6,896; 3.35 |
| `main`: peak appends/s | 21,403, 20,723, 20,478 | 20,382, 18,326, 17,756 |
| Its closed loop | 24,386, 23,789, 25,683 | 23,309, 22,784, 23,333 |
| µs at 10,000/s | 871, 804, 772 | 844, 822, 812 |
| The gateways' part of that | 549, 512, 490 | 450, 439, 432 |

On a loaded machine, with two gateways and six targets; `failover.py` ran twice with six trials. Its longest waits were a DELETE's 0.3 s with both kinds.

| | Direct | Relay |
| --- | --- | --- |
| Longest append in ms: a target is paused | 31, 28 | 30, 31 |
| A target is killed | 24, 14 | 28, 17 |
| Two targets are paused | 56, 59 | 57, 58 |
| `lone-client`, appends/s | 1,839, 2,083, 1,894 | 1,643, 1,711, 1,909 |

**The default** is `relay`, except for a gateway that listens on loopback, as those of `cluster up` do. Such a gateway has no link to spare, and relaying costs it 4% of the closed loop and about 12% of the peak.

**The goal of 2.2 times 0.3.0's rate is missed: it is 1.93 times.** The bytes would allow 12,500 appends/s, but the links are only 76 to 80% busy, against 96% with `direct`.
The likely cause is that downloads are now half of a link's traffic. Each is a burst of about 70 chunks on its own connection, while a range's rounds share one. The closed loop's 256 requests collect at the gateway
that has the downloads, and the others idle. With trips of a tenth of that size and links of 500 Mbit/s, the seven gateways that had ranges were 94% busy.
With 1,024 requests in flight instead of 256, links of 700 Mbit/s went from 63% to 88%, but writes were refused.

**Smoothing the reads was not adopted, because its gain is not shown.** `ReadPacer` allows bursts of 0.25 s, and two unpaced streams. The first attempt always paced with bursts of 0.02 s.
[smooth-reads.patch](smooth-reads.patch) does so only while appends queue for over 10 ms. These runs had links of 600 Mbit/s and trips of about the row's size, on a machine with a load of 60 to 130:

| Appends/s | Unchanged | Smoothed |
| --- | --- | --- |
| Before [batching](batching.md) | 2,726, 2,697 | Always: 3,451, 2,187 |
| At 487acce2 | 3,374 | The patch: 3,608, 3,286 |

Above 3,250 the links were over 90% busy. So the later code may reach the goal unchanged. Measure `link-limited-owner` on an idle machine, and try the patch, also on `main`, if it does not.

## Tests

Two of three seeds relay. A quarter give the relay only 128 KiB.

| Planted bug | Seeds that detect it |
| --- | --- |
| `relay_acknowledges_alone` | 28 of 60 |
| `relay_skips_unreachable` | 4 of 60 |
| `relay_ignores_seal` | 5 of 100, with `--takeovers` |

**The last one was at first not detected.** The takeover schedules wrote chunks of 100 bytes, which go directly, and sent a read before the stale append, so that a barrier met the seal first.
Their cut links also had to include the relay's: until they did, `hedged_location` was detected by 15 of 1,200 seeds instead of 34.
`restart_does_not_seal`, which earlier needed 2,274 seeds, crashes some of the first 3,000, but none reports its expected violation. No longer search was run.
