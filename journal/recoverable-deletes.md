# Recoverable deletes

## The problem

A move by rclone or s5cmd is a copy and a DELETE, so it [destroyed the appends between the two](bugs/move-loses-appends.md). The same requests can be a backup and an intended deletion, so
the DELETE must succeed. For `aws s3 mv`, 0.3.0 recorded the size that a move had read, which in turn [refused harmless moves](bugs/earlier-move-blocks-later-ones.md).
But a DELETE need not destroy the bytes. [The manual](../docs/deleted-objects.md) has the resulting rules.

## Where a kept version is stored

| Option | Result |
| --- | --- |
| In the key's tombstone | Rejected. An overwrite leaves no tombstone, a key can have several kept versions, and a listing of them would read every object |
| Under a hidden key | Rejected. A chunk's index entry, log record and content tag all contain its key, so this is a copy, which a full cluster cannot make |
| An entry of the upload section | Chosen. An upload already is a stream that is no content but whose chunks are live. GC, repair, splits, merges, recovery and the rebuild needed no change |

The entry has the stream number 2^64 - 1. With stream 0, a scan could not count kept entries without decoding them, and ListMultipartUploads would have visited every version of a key without a limit. It now
continues at a key and a version.

Keeping a version had two side effects:

- The deletion used to drop the version's staged appends too. They now outlive it, and one could have been linked into the key's next object. The commit compares the versions.
- A PUT that is pipelined behind an uncommitted one knows only that one's version. In a bucket that keeps everything, it waits for the commit instead.

**A bug of the first version.** The scan skipped a version once it saw an entry with stream 0, since a multipart upload is not yet an object. But the *removed* upload entry of a completed one stays until a merge, so
such objects were kept and never listed. All 19 tests with real clients passed; 13 of the simulator's first 300 seeds failed.

## What a restore is

The object gets its version back, and so its ETag. A new version would need a copy. That is safe for readers, because a version and a size still identify the bytes: nothing is appended while it is kept.
In every other respect it is a new change of the key:

- Its date is that of the restore. With the old one, a lifecycle rule would delete it again within seconds, and the key's dates would decrease.
- Its generation is new, through `restored_version`. Otherwise a delayed copy of the conditional DELETE would match again.
- It takes the key's current append stamp, so a delayed append of a trip that used the key in between is refused as after a PUT.

The command first lists the key, and then names the version and the LSN of the deletion. "Restore the latest" as one request would swap the objects back when a `--replace` is retried, and would scan all versions of a
hot key without yielding. Purges and evictions name that LSN too, so a late one cannot drop a version that was restored and deleted again.

## The bucket's setting

| Option | Result |
| --- | --- |
| Gateways send it from their cache | Rejected. For some seconds after `bucket set`, a DELETE would still destroy the object |
| The same, and the command closes the bucket's generation | Correct, but each PUT then carries a condition, and the lifecycle scan needs its own path |
| Each range logs it | Chosen. The request that already fences expirations in every range carries it, and the owner of the definition repeats that after an interruption |

The expiration is fixed at the deletion. Otherwise `7s` for `7d` would destroy a week of kept objects. `purge --prefix` frees them deliberately.

**It could stop a full cluster for good.** Deletions need no admission, because they shrink the index. A kept entry enlarges it: objects share equal attributes, and entries do not. On a full cluster of 64 MiB per target,
deleting 2,989 objects with 1.9 KB of metadata used up the reserve, and then not even a purge could commit. Such a deletion now needs admission, like a tag, unless its entry is at most 0.075% of the object.
Admission for all of them was simpler, but a full cluster could then delete no trip of that bucket in order to purge it.
No rule avoids every refusal, because each kept object needs some bytes. So the simulated operator answers that 503 or 507 as the manual says, with `0s`, and the deletion must still succeed within 10 s.

## The budget

The limit of 1% is for the cluster, and the oldest trips go first.

| Option | Result |
| --- | --- |
| 1% divided by the range count | Rejected. With 5,000 ranges, a mistaken deletion of one prefix could use 0.0002% |
| Each range gives up its share of the excess | Rejected. In a cluster that is at its limit, a quiet range would evict its one new trip |
| A maximum age from the controller | Rejected. After a burst, the whole burst passes that age before the next heartbeat corrects it |
| A deletion time from the controller | Chosen. Applying an outdated one evicts nothing more. A range reports 16 cohorts, so an eviction is up to a sixteenth too large |

A range finds its trips by scanning the upload section, and has no second table to keep consistent. At first it scanned at a fixed share of the thread: with 200,000 kept objects, two idle gateways used 13% of a core, against 1.2% without.
It now does so only after it has kept a trip.

### What it costs the main job

`bench fleet` deletes only recent trips. These are closed loops of 25 s on 6 GiB of memory drives with zones of 2 MiB, with an `-O1` build on four cores of a loaded machine, so their rates (2,700 to 6,100 appends/s) say little.
"Nothing" is the same build with the admission of trips removed. No run had a retry or an error.

| Fill | Kept | Share of the capacity, mean and maximum | Write amplification |
| --- | --- | --- | --- |
| 85% | Nothing | | 2.50 to 2.92 in nine runs, median 2.70 |
| 85% | By the budget alone | 3.0%, 4.3% | **5.82** |
| 85% | With the rule below | 0, 0 | 2.53, 2.64, 2.68 |
| 86% | Nothing | | 2.92, 3.09 |
| 75% | Nothing | | 1.52 |
| 75% | Either | 2.9%, 4.8% | 1.68 |

The guess was that 1% would cost about 7%, and that the controller's delay would not matter. But this job deletes 11% of the capacity per second, so a trip stayed for a quarter of a second, and
the delay tripled the budget. Even an exact 1% costs about 11%, as the rows for 86% show.

Such a trip helps nobody. So none is kept while the cluster is over 80% full *and* the recent trips that were deleted in about 10 s exceed five budgets. A mistaken deletion of that size takes a cluster from 85% to below 80%, and keeps its last 1%.

| Rejected | Reason |
| --- | --- |
| Keep nothing while GC copies, or above 80% | That is production's normal state, in which it deletes old trips, and only mistakes would be kept |
| Use the rate of writes | A test or a small cluster with fast overwrites of other objects would lose a trip that fits easily |
| Divide the budget by each range's recent deletions | It would remove the excess at 75%, but a deletion that passes through the ranges in turn would keep old trips instead of new ones |

Independently, all trips are evicted when the free zones are low and GC has under 3% to collect, which precedes every 507.

## `aws s3 mv`

The recorded size (`moved_size`) was to be deleted. It stayed, after three attempts:

| Rule | Result |
| --- | --- |
| Never record it | A cluster at version 1 can keep nothing, so an upgrade would lose a closing append that 0.3.0 protects |
| Record and check it only at version 1 | An independent tester (a model) lost that append at version 2, with a trip that was too large to keep |
| No record: refuse a move's DELETE that keeps nothing, if the trip began as an upload and was closed within a day | Safe, but it also refuses such a trip that was closed before the move began, which 0.3.0 moves |
| Always record it, and check it only if the DELETE keeps nothing | Chosen. It refuses only what 0.3.0 refuses, and the wrong 400 after a dry run remains only for a trip that cannot be kept |

## The checker

The simulator's model must know what a version contained when it was deleted. At first each configuration of the linearizability search remembered that for the versions that are restored later.
Operations with unknown outcomes give each version several possible states, and the search kept their product: about one seed in 400 never ended. The states are now in one table for all configurations, and a restore tries each that has the listed size.
That forgets which state belongs to which order, so it can miss a restore that returns an earlier deletion of the same version and size. It cannot report a false violation.
One of those seeds then passed at its own commit, but still took 15 s of CPU time.

Two seeds reported leaked zones. An owner whose clock had jumped 400 s ahead had dated a deletion in the future, which postponed its expiration by as much. Runs with such a fault now purge before the check.

Of 60 seeds, 34 detect the planted bug `restore_leaves_kept_entry`, and 15 `checkpoint_omits_bucket_policy`.

## Measurements

With the same build, two gateways and three memory targets, one run each, including the start of the command:

| Operation | Time |
| --- | --- |
| A trip of 2 GB: DELETE; restore; purge | 3 ms; 32 ms; 29 ms |
| 200,000 kept objects: list all; list a prefix; restore one; purge all | 2.8 s; 18 ms; 22 ms; 6.1 s |
| ListMultipartUploads of that bucket | 0.25 s |

A vehicle appended continuously during `s5cmd mv`, `s5cmd rm`, `rclone deletefile`, `rclone copyto`, `aws s3 rm` and `aws s3 cp` onto its key. Each time the restore equalled the acknowledged bytes; the copy of `s5cmd mv` lacked five appends.
`aws s3 mv` was refused, and `rclone moveto` failed because the size had changed.

## Since 0.5.0

Moves no longer depend on the budget: see [copy records](copy-records.md). A [table](bugs/stale-kept-trip-figures.md) has replaced the scans.

## What remains

- The budget counts three times a trip's size. Appends of a few hundred bytes take several times that on the drives.
- Below 80% full, fast deletions exceed the budget by what they delete in about a quarter of a second, and by at most 1% per range.
- A deletion that an owner dates in the future is evicted last, and expires late.
