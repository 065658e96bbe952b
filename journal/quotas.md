# Usage and quotas

## The problem

In a trial of 0.3.0, one vehicle's credential filled a cluster in 10 s, and another customer got 507. Usage by customer needed a
full listing: 160,000 keys took 6.5 s, and production has 15 billion. The goals: 10,000 prefixes, exact usage when idle, an
overshoot that is bounded in bytes and not by a timer, no RPC per append, and no cost while nobody uses any of it.
Production has 11,520 ranges, and 300 million objects per gateway.

## Options

**What is counted**

| Option | For | Against |
| --- | --- | --- |
| Live chunks, in the index's `LiveCounter` | No lookup per record | Recent trips, which are kept by default, must not count, and the bodies of a crashed gateway would make an idle cluster's usage differ from its listing. A new prefix needs a scan of 23,000 chunks per trip |
| Deltas that the planner computes | No lookup | Each planner must be right, also future ones |
| **Sizes of index entries, from each record just before it is applied** | One function covers every mutation, and also gives a plan's growth. A scan skips the chunks | One lookup per record while anything is counted |

**When it is counted**

| Option | For | Against |
| --- | --- | --- |
| Counters in checkpoints | Known at once after a failover | A split cannot divide them, replay has no old sizes, and an error would last forever |
| Always, when the index is loaded | Simple | A cost when unused |
| **On first use, by a scan in steps** | Nothing stored, so nothing to repair after a split, merge or rebuild | The first `usage` waits for the scan, and a new owner is blind until then |

**Where the rules are**

| Option | Against |
| --- | --- |
| In the bucket's definition | 10,000 prefixes exceed a log record, and every gateway thread would read them after each change |
| Logged in the ranges that they cover | No single point that refuses overlaps, a repair loop for interrupted changes, and 10,000 rules in each manifest of a small cluster |
| **System records, and one logged flag per bucket and range** | A new owner needs one RPC before it accepts writes to such a bucket |

**How ranges share a limit**

| Option | Against |
| --- | --- |
| The controller sums heartbeats and distributes the exceeded prefixes | The overshoot is the write rate times a delay, without a bound while the controller is down |
| Escrow: shares that add up to the limit | No overshoot, but idle shares must be revoked, or a write is refused below the limit |
| Each range asks the prefix's other ranges | Quadratic for a quota on a whole bucket |
| **A ledger of reports, and an allowance for unreported growth** | An overshoot of one allowance per range |

Quotas may not overlap. So there are fewer than ranges + prefixes pairs of the two, and a range shares at most two prefixes with others.

## The design

[allowance.h](../src/quota/allowance.h) has the argument for the bound. The ledger is only in memory, on the thread that owns the
quotas' system records. A new one loads the rules, and the ranges repeat their reports when they see its version. It keeps the last
report of each interval, so a range's new owner knows at once whether its prefix is full, and otherwise writes on one allowance while it
loads and counts its index. `usage` does not use the ledger: it asks each owner's thread, and accepts only answers that tile the keys and have passed the read barrier.

A large body reserves its declared size when it begins. So it is refused before it is sent, and two of them cannot both fail at 90%.
Unconditional PUTs of one key are not pipelined under a quota, because the second needs the size of the first.
A range keeps its flag after its last quota is removed, because clearing it would race with the next `quota set`. That costs its thread two requests per second.

## Wrong guesses

| Guess | What happened | Change |
| --- | --- | --- |
| A report every 500 ms is soon enough after a delete | The first integration test failed now and then: even a test cluster splits a prefix of three keys, and the PUT after a purge got a 403, which no SDK retries | A delete near the limit reports at once, and a refusal that depends on other ranges waits for the next answer |
| A body's size is known when it begins | One without Content-Length reserved 1.1 MiB, and could stage 5 GiB | Each piece raises the reservation |
| A range can get all of its rules after each change | Setting 10,000 quotas took 43 s of CPU time in the simulator | The ledger sends the changes: 0.7 s |
| A new owner can wait 1 s for a total | When the ledger failed with it, writes to a range of 600,000 objects waited 1.1 s | It waits 0.2 s while it is still counting: 0.28 s |
| The status page can poll the usage, and counts can stay once they exist | A review found that opening the page scanned every index, and left a lookup on each append for ever | The page has a button, and the buckets' counts end 10 minutes after the last query. At 1% of a thread, that costs as much as a new scan of 19 million objects |
| Empty objects can be free | An independent tester (a model) filled a small cluster under a quota of 1,000 bytes, with 6,209 empty trips of 8.5 KB of key and headers | See below |
| A reservation can cause a 403 | The same tester's retry of a large append was refused because of its own half-open first attempt | Such a refusal is a 503 |

Adding the metadata to the data would keep an object of 1,000 bytes out of a quota of 1,000. A second limit would need a second allowance and
ledger. Instead a range charges the larger of its data and its metadata less 1 MiB, so a prefix takes at most about twice its quota.

## Small appends

The same tester then let 16 clients append one byte at a time to keys of 1 KB, under a quota of 1 MB. After 19 s, three targets of 64 MiB were full, and other prefixes got 507. The usage was 23,515 bytes.
Each append stores an envelope, and its key both in its log record and in the zone's footer: 2,300 bytes per copy, of which the quota counted one.

| Option | Against |
| --- | --- |
| A scan counts each object's chunks | It visits 23,000 chunks per trip, and again at each delete |
| A count in memory | It is lost with each move, which such a load causes |
| A count in the object's attributes | No new field, but a second log record for each small append |
| A count of all chunks in the object's entry | Three more bytes in each append's log record, also for 64 KiB |
| **A count of only the small appends** | The overhead of the others stays uncounted, but is at most an eighth of their data |

The count is a field of `ObjectInfo`, so kept and restored objects have it too, and it is stored only if it is not 0. Its overhead is added to `metadata_bytes`, so a prefix still takes at most about twice its quota.
An object of an earlier release has the count 0, and its later appends are counted. Gateways exchange `ObjectFields` as it is in memory, and 0.4.0 had used its last reserved bytes, so the forwarded response omits the count.

The same load now gets 403 after 891 appends in all. The quota has then counted 2.05 MB of metadata, and one copy takes 2.15 MB on the drives (one run).

## Measurements

These are single runs on 4 cores of a loaded machine, without PGO: two gateways of one thread, and three targets with memory drives. A command's time includes about 50 ms for its process and the status.

| What | Small | Large |
| --- | --- | --- |
| `usage` | 0.06 to 0.09 s, empty | 1.3 million objects: 0.86 s and 0.39 s of CPU time at first, then 0.09 s. The longest PUT meanwhile took 17 ms, and 7 ms without it |
| `quota set` | 0.05 to 0.07 s | The 10,001st: 0.07 s. On 1.3 million objects: 0.09 s, and the prefix's writes waited up to 0.21 s |
| `quota list` | | 10,007 quotas: 0.09 s. Each of 10,000 accepted its last byte, and refused the next |
| Longest PUT when the ledger's gateway is killed | | 0.28 s twice with 650,000 objects per range; 0.03 s with 10,000 quotas (in a smaller range, whose owner may not have had the ledger) |
| Longest PUT beside the abort of 10,000 parts | 2 ms without a quota | 13 ms. Beside a completion that drops them: 131 ms, and 121 ms without a quota |

| 4,000 appends/s of 4 KiB, for 6 s | Share of the gateways' samples in counting, charging and key lookups | Requests to the ledger |
| --- | --- | --- |
| Unused | 0.44%, of which 0.10% is new: the hook and the byte metric | 0 |
| The bucket is counted | 1.20% | 0 |
| With a quota too | 1.22% | 37 for 26,273 appends |

That was before metadata was counted. With eight vehicles, a quota of 30 MiB in two ranges, two kills and a pause, the overshoot was 192, 288 and 528 KiB in three runs.
The simulator finds the three planted bugs in 1, 4 and 9 of the first 120 seeds.

**At production's size,** calculated: a unit test passes 11,520 ranges and 10,000 prefixes through the ledger twice in 25 to 50 ms, with 21,519 pairs.
With quotas everywhere, its thread gets 1,536 requests per second from 768 threads, with at most the changed pairs and two shared ones per range.
A thread with 19 million objects needs about 6 s of CPU time for its first count, in steps of 512 entries. `usage` of everything is 768 requests and 11,520 read barriers.
The worst case is a full quota on a bucket of all ranges, whose refused writes make each thread report every 100 ms: 7,700 requests per second. That was not run.
