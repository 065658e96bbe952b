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
