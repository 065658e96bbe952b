# The control plane at production's size

## The rig

The simulator charged no time for computation, so no controller or target could be overloaded in it. Each event now occupies one of its
process's cores for 15 µs, which stands for the kernel and the transport. At full scale it also takes the CPU time that it really used.
That finds costs that nobody thought of modelling, but makes a run irreproducible, so CI runs an eighth of the size without it.

Full scale is 48 gateways of 16 threads, 320 targets of 12 drives, 5 controllers and 2,304 ranges: 2.5 GiB, and 3 to 30 minutes per scenario.
Its limits: drives have 128 zones and ranges four objects, so no index is loaded and no large zone is scanned. etcd answers in 0.4 to 6 ms
under any load, connections cost nothing, and a gateway's events take any free core. All nodes share one real core and its caches, on a
machine with a load of 40 to 90, which inflates the measured times. Every figure is a single run.

| Virtual time until every range has answered a read | First run | Now |
| --- | --- | --- |
| One gateway is killed | Not comparable (see below) | 0.19 s |
| All gateways restart together | 13.0 s, and one had 127 ranges instead of 48 | 2.3 s, and none has over 72 |
| Then, until health is `ok` | 43 s in an intermediate version | 3.8 s |
| Gateways start 30 s apart; counted from the 18th, with which the indexes fit | Not run | 0.40 s; each was within its limit before every start |
| Power returns within 10 s; counted from the last boot | Not run | 4.2 s |

## The restore check

Every range that opened asked every target whether etcd had been restored from a snapshot: 737,000 requests after a restart of all gateways.

| Option | Outcome |
| --- | --- |
| Ask only the targets of the root's segments | Unsound: after the snapshot, the owner may have written only to other targets |
| One number per target, such as the highest etcd revision | Unsound: a restored etcd reuses revisions, and soon passes it |
| One request per thread for all its ranges | Not built: a failover gives a thread one range |
| The controller vouches for the root | Chosen |

An owner that serves has the latest root. If the controller's renewals have succeeded on time since that owner's report, and etcd still
has the last one, etcd has lost no write. A planned change compares the closing owner's own revision. So only a new controller, or a failover
across an etcd outage, asks the targets, now starting at a different one for each range. This assumes that a restore takes longer than an
election timeout, or else loses a renewal.

## Memory

After an outage the first gateway received every range, because the wait for the others counted from their failure. It now counts from
the first return, and meanwhile each gateway gets its share. Beyond that, gateways register a limit, and each checkpoint stores its index's
size in the root, because a new controller has no reports.

A range that fits nowhere waits while a gateway is absent. We rejected serving it with blocks loaded on demand: blocks are never evicted, so
that bounds nothing, and GC needs the whole index. If no gateway is absent the limit is exceeded, since waiting could not help.

## The controller

With both changes the restart of all gateways still took 13 s, with the controller's core saturated. We had expected the targets or the
choice of owners to be the limit. These three changes were measured only together (1.9 s, with reads now in flight):

- Each of 768 threads caused an assignment pass and the republication of all 320 targets. Passes are now coalesced, and only changed targets are published.
- Each thread's first map was copied and encoded entry by entry, and each relay parsed and encoded it again. Entries are now encoded once.
- The 16 threads of a gateway conflicted on its record. They now register in turn.

Health then stayed `degraded` for 43 s. Our explanation was that a gateway's ranges failed over when its first thread registered, so that the
last gateways stayed empty and the balancer filled them one move at a time. A range now waits up to a second for its own thread, which brought that
to 3.8 s.

An idle cluster of this size took 1.3 s to over 2 s to notice a killed gateway, because heartbeats are 1.6 s apart and a new controller wants
confirmation by peers. With requests in flight it takes 0.2 s.

## Event lengths

| Longest event, with cold caches | First run | Now |
| --- | --- | --- |
| Gateway thread, in one failover | 14 ms | 3.9 ms |
| Gateway thread, while all ranges open | 38 to 58 ms | 6 to 17 ms |
| Controller | 12 to 62 ms | 12 to 40 ms |

A range's first placement builds dozens of triple layers, and hashed each pair of targets twice. The controller's tick, balancer and status each visit
every range and drive. Yields between those steps did not bring it near 5 ms. It is on no request's path.

## The real controller

The simulator's cold caches were blamed for those times. That was wrong: `bench/controller_rig.py`, which gives the real process stub members, was worse.

| Longest iteration, and the count over 5 ms in 12 s | Before | Steps, a flat usage map and a hash index of members | A lower threshold for deferred replies, in two runs |
| --- | --- | --- | --- |
| Steady | 29 ms; 155 | 5.4 ms; 2 | 3.4, 3.6 ms; 0 |
| One gateway fails | 22 ms; 129 | 12 ms; 1 | 6.0, 4.1 ms; 1, 0 |
| A new controller | 95 ms; 126 | 14 ms; 5 | 6.1, 6.1 ms; 2, 1 |
| All gateways restart | 20 ms; 199 | 23 ms; 163 | 18, 16 ms; 95, 122 |
| A status request | 13 to 21 ms | 8 to 14 ms | 5 to 13 ms |

The last column also has resident buffer pools. Each tick had rebuilt two maps of 2,304 keys, and a new controller encoded 64 complete maps per iteration.
While all gateways restart the controller is saturated, and an iteration is the sum of 128 assignments and 64 replies. Fewer would lengthen the restart, so
that was not tried. The status is one snapshot, because its health must agree with its lists.

## New seeds in CI

A seed fixes a cluster's shape and fault mix, so fixed seeds never try new ones. Seeds from the date make a commit's result change by itself, and seeds from
the commit's hash let a change of the documents fail. CI derives its new seeds from the trace hash of seed 1. They change exactly when the simulated
behavior does, which already reshuffles the schedules of the fixed seeds.
