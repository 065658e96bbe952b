# Finds in 0.4.0 that await their fix

Independent testers (models) showed each of these on real processes of 0.4.0, with a control. They were not run again on later code, and no test here shows them yet.
Each gets its own file in [bugs/](bugs/README.md) with its fix. Each group has the rule that is to end it.

## Failovers

- After an outage of etcd, a failover replays whole zones, and is restarted twice.
- A controller with a failed link moves etcd's leadership to the slow member.

## Quotas and events in a failover

A failover's time and memory must depend on neither the number of objects nor a backlog.

- One failed link to the quotas' ledger stops a prefix's writes without limit, while the health is `ok`. The failed report starts no probe.
- Under a quota, a failover lasts until the index is loaded and counted, also for the prefix's other ranges.
- While a receiver is down, its backlog can outgrow the gateways' memory. The next owner loads the same backlog.

## Deletes on a full cluster

Whatever borrows from the reserve needs a size that an assertion bounds.

- `coding 8+2` stalls a range, and DELETEs fail for up to 42 s.
- Notification rules of many buckets stop all deletes.
- DELETEs wait for a merge of the whole index, without any fault.

## One slow node

Reads by targets need the hedges that reads by gateways have.

- With a code, one or two targets with a rate-limited link stall all writes at 60% fill.
- One slow target makes CopyObject take over 10 s.
- Behind nginx, each paused gateway delays an append by 5 s, and a follow without limit.

## Capacity with a code

One function must say whether the data fits, with unequal failure domains and after pending rewrites.

- A drain that follows `coding off` is accepted, and the cluster then refuses writes for good.
- If the code uses every failure domain, one lost target stops all writes, although the sizing rule was followed.
- Small failure domains make a cluster that is 39% full count as full.
- The remedy of `zone_sizes_differ` cannot be completed.

## GC's outputs

Outputs must wait for a drive's active zones, instead of evicting each other.

- With 32 ranges on 24 drives, writes fall to a tenth of their rate without a fault.
- The rewrite after `coding off` evicts its own outputs.

## Smaller faults

- `--close-after` restarts a trip's lifecycle age.
- A quota refuses a legal hold that is set by its tag.
- The manual's code for a follow URL makes every later download of that client follow. ffmpeg reports success when its live trip is cut off.
- pyarrow cannot open the prefix of its scoped credentials as a dataset. A response to a request without `Origin` lacks `Vary: Origin`.
