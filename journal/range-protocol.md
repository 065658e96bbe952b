# The range protocol

The starting design was model-checked for the log, recovery and the read barrier. These are the places where the
implementation departs from it. Unless a number is given, the choice was made by reasoning, and only the chosen
option was built.

## Standbys that take no zone

At 35,000 appends/s with 4 MiB zones, each of 12 ranges fills 46 segments a second. A quarter second of standbys per
range is about 190 of the cluster's 4,096 segments, or 4.7% of capacity. The GC model prices 3% more unusable space at a
write amplification of 3.1 instead of 2.4. So `AllocateZone` only registers a replica in memory, and the zone is bound
at the first record.

Wrong guess: that this had no cost. A standby can now find its target full, and the failed round has by then bound
zones on the other two. The first 85% run on a 3 GiB cluster burned every free zone that way within seconds, and then
deadlocked: the log needed a zone, and releasing a zone needed the log. The root grew until its copy no longer fitted in
a record. The simulator found the same thing in its first seeds; the fixes are in [simulation.md](simulation.md).

## One path for move, split and merge

The design had the owner seal, checkpoint twice and rewrite roots for a split, and something similar across two owners
for a merge. Instead the owner only *closes* a range: it stores a root with no log and no owner. Everything else is a
pure function on closed roots in the controller. A controller that dies halfway leaves an ownerless root, which the
next one assigns like any other.

## Key locks instead of validation against records in flight

Validating against uncommitted state needs an overlay on the index, and a rule for answers that depend on it. A FIFO
lock per key, held until commit, needs neither. The cost is one commit per round trip for a single key. A trip has one
append in flight anyway. The lock belongs to the log entry, not to the request, so a cancelled request cannot release
it early. Staged chunks release it at submission, or a large PUT would not pipeline. So do unconditional PUTs
([s3-front-end.md](s3-front-end.md#overwrites-of-one-key)).

## Groups instead of uploads for mid-sized bodies

A zone append holds 128 KiB, so a 128 KiB append is two records. Staging them would cost three round trips. Records
with consecutive LSNs and a `continues` flag commit together in one, and recovery drops an incomplete group.

## Links instead of renaming staged chunks

Renaming a staged body's chunks into the object at commit would need index lookups during replay, and GC could no longer
find a chunk from its record's metadata. A staged append or part is therefore its own stream under the object's version,
and the commit adds one link. One tombstone drops a version with all its streams.

## Repair never edits a root

A repaired replica of a log segment would have to count as a witness in recovery, and its commit would be both a root
CAS and a table update. Evicting the segment from the root by a checkpoint first leaves one repair path.

## No release records for shared segments

A sealed segment gains no references, so a range's "I have none" is permanent, even from a deposed owner. The primary
polls for it, and nothing is logged or retained by the others.

## Detecting a restored etcd

Comparing etcd's revision with a high-water mark fails, because a restored etcd's revision grows past the mark by
itself. Each owner update increments a sequence in the root, appends carry it, and recovery asks all targets for the
highest one. Any segment spans three failure domains, so two silent domains cannot hide one and recovery does not wait
for them. With three or more silent domains it proceeds once the silent targets are few and suspected, or after 5 s:
a restore is then detected only later, by the zone reports.

## Bucket deletion by generation

The design marked the bucket in etcd, closed ranges, and reopened them on failure. With a generation in each request,
reopening is one CAS that any gateway can make, and a deleter that crashes needs no cleanup.
