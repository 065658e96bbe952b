# Smaller changes in 0.2.0 and 0.3.0

The [changelog](../CHANGELOG.md) has the upgrade steps of these releases, and the changes that need an action.

## 0.3.0

### Changed latency and availability

- Against late requests, a mutation waits 0.3 s if it is presigned, has a wrong signing time, is a slow upload, or changes a bucket or a recently changed key.
  A conditional one waits up to 0.9 s. 0.4.0 [removes most of these waits](../docs/s3-api.md#late-requests).
- A write takes one more round trip if it arrives at its owner's host, or closely follows a mutation of its key through another gateway thread.
  On one host, the main job takes [37% more CPU](cost-of-0.3.0.md) per append than in 0.2.0.
- A GET continues after an overwrite or a delete, unless GC needs its zones. A slow listing sends whitespace, and a later error closes its connection.
- A starting gateway answers 503 until the cluster's first range serves. A partitioned one is not ready, and closes proxies' connections.
- A change of bucket settings gets 503 while one of the bucket's ranges is unavailable. With fewer than three failure domains, it and DeleteBucket are refused.
- Writes can use only seven eighths of a gateway's limits on requests and body memory. A busy gateway reads refused bodies, and bodies of tiny chunks, at the rate of background work.
- On a nearly full cluster, changes of tags and holds, and completions of uploads, can be slower. After deletes on a full cluster, 507 may last until 2% of the capacity is garbage.
- If writes need a stale drive's zones, they wait until another copy of its data has been read in full.

### Changed operation

- After a total power loss, **one** target that does not return can need [`declare-lost`](../docs/runbook.md#targets-that-will-not-return).
- A full cluster on which tags, holds, bucket settings or uploads have blocked every DELETE recovers by the upgrade if each target has two free zones. Otherwise add a drive in each of three failure domains.
- A new target is `joining`, and unused, until a gateway runs and the earlier targets have stored its id.
- A drain is refused if it would leave fewer than three failure domains, or fill the remaining capacity beyond 90%. `remove --drive` waits up to 10 s for the target to store the removal.
- A rebuild counts a lost target as missing until it is removed, whatever `--targets` says. It needs `--accept-old-drives` if targets in three failure domains have missed the last addition or removal of a target.
- A target fails a drive whose file was deleted. A large repair that does not fit in the smaller failure domains waits, instead of running in part.
- A deleted trip's key stays in the index for 8 days instead of one.
- GETs use up to 64 MiB per gateway thread for saved locations, and the access log 32 MiB of `/dev/shm`.
- Commands refuse empty values, except `--prefix ""`.

## 0.2.0

- After a power loss, recovery waits for all replicas, and [an operator is needed](../docs/promises.md#when-an-operator-is-needed) if two never return.
- A mutation that a paused gateway or a partition has delayed [gets 503](../docs/promises.md#unknown-outcomes).
- If targets in three failure domains start without their disks, the third waits for them, or for `zonestore admit`.
- A failover whose last writes lack a third copy always needs three failure domains, also if those writes were deletes.
- Under overload, credentials get equal shares, retried writes keep their position, and bulk reads yield to appends.
- Range assignment respects the new setting `index_memory_limit`. A new target needs 16 zones.
- `restart_grace_seconds` defaults to one second per GiB that the target stores, from 20 to 600.
- Targets set the rate of repair. `repair_rate` has no default, and remains a limit. A scrub pass takes at most six days, and resumes after a restart.
- Clusters of 14 targets or more use more triples of targets. With 320 targets, repair has 2.5 times as many sources, but the
  [probability](../docs/promises.md#outside-the-model) that three simultaneous target losses destroy data rises from 0.06% to 0.32%.
- The controllers compact etcd's history.
- `check-config` also loads the certificates and checks the drive geometry.
- `zonestore_drive_read_bytes_total` has the label `priority`.
