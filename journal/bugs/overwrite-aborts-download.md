# An overwrite aborted a download, and clients then joined two objects (partly open)

**Found by** an independent tester (a model) of the S3 clients. A trip of 100 MiB was replaced while `s3cmd get` or `rclone cat` read it. 8 of 8
downloads had the old beginning and the new end, and exited with 0.

**Cause.** The reader asked the owner for each page of 512 locations when it needed it, and closed the connection if the version was gone.
Both clients then resume with `Range` and without `If-Match`. S3's user guide, as others quote it, says that a GET during a PUT gets "either the
old data or the new data, but never partial or corrupt data". S3 itself was not tested.

**Options.**

| Option | Assessment |
| --- | --- |
| Only fetch all locations early | Insufficient: GC's scan, once per second, resets a segment without live chunks |
| Keep deleted versions in the index while they are read | Survives a failover, but needs log records for readers, and lets a slow reader withhold space from a full cluster |
| Read only from the early locations | Saves requests, but every long download would meet locations that GC or repair has outdated |
| Fetch all locations before the first byte | 60 sequential requests for 2 GB, each of which queues under overload |
| Refuse an open-ended range without `If-Match` | Breaks valid requests |

**Fix.** A GET saves its remaining pages in the background, and uses them only once the owner says that the version is gone. They take about 15 bytes per chunk
and 100 per segment and page, by calculation 0.5 to 4 MB for a trip of 2 GB. The limits are 8 MiB per GET and 64 MiB per gateway thread.

The owner keeps a lease in memory on the segments that it has listed for a version. The GET renews it every 2 s, and it
expires after 10 s. GC postpones the release of a dead segment with a lease, until the space pressure is half of that at which writes slow down.
No answer depends on the lease: replica ids are never reused, and each chunk's CRC and hash of key, version and offset are verified.

The first version kept the lease only at the owner that had listed the segments. Its tests passed, but the tester's script still joined 1 of 6 downloads,
because the new cluster split its range during the first. Now a renewal lists the segments, a new owner counts all segments as leased for 10 s, and the poll of a
shared segment reports the other ranges' leases. Older gateways ignore both new fields.

A copy still fails if its source is replaced. If it succeeded, a move would then delete the newer version.

**Cost.** Each page after the first is requested twice. A deleted object's zones can stay in use until 10 s after its last read, and any dead segment until 10 s after its range has changed owners.
Throughput was not measured.

**Second fix.** By reading the code, and then in the simulator: the first page was not saved, and each other one served once. So one failed read of the targets closed the GET of a deleted version,
which a live version would have retried for 4 s. Now every page is kept until its bytes are returned.
That costs one more serialized page per GET above 256 KiB, and a GET whose segment was reset is closed 4 s later.
The first draft also retried before the first byte, and so answered 503 where the S3 layer used to open the new version. A scenario showed that.
The tests are `ReadLeaseTest.GetOfADeletedObjectRetriesUnavailableTargets` and `FailureBeforeTheFirstByteReportsTheChangedObject`.

**Third fix.** Under space pressure, GC released all leased segments at once. It now releases only as many as are missing, the oldest first, because a sequential reader has passed those.
That alone failed at 98 of 100 MiB: the object's last segment also held the next object, and GC evacuated it. The owner now marks a lease when its version is dropped, or when a renewal
does not find it, and such a segment is GC's last candidate. Marking every lease would have kept GC from most segments that the main job reads.
Moving the deleted version's chunks was not built. It needs log records for readers, and would let a stalled reader deny space to writes.

**Fourth fix (0.5.0).** It was built after all, without log records: the owner [retains the chunks](../retained-chunks.md), and the mechanism above is the fallback.

## What remains

The two clients still join two objects if the connection closes for any reason and the key was replaced. They name no version, so no server can prevent that.
The gateway closes a GET of a replaced or deleted version only if the owner lacks its chunks:

- The range changes its owner, splits or merges after the version has ended, or its index is still loading then. A kept object is not affected.
- The reader stalls for 4 s while writes need its space, or no renewal arrives for 10 s, or the first one is over 200 ms late.
- The range would retain over 131,072 chunks, the bucket is deleted, or one of the two gateways runs 0.4.0.

Even then the GET continues from its saved locations, unless GC has moved those chunks or needs their zones, their segment [would need a repair](leased-segment-keeps-a-stale-drive.md),
or the pages were not saved: that takes one round trip per 512 chunks, and is limited to about 35 GB in 64 KB chunks, or 4 GB if each chunk is in another segment.

**Tests.** `test_get_continues_after_an_overwrite`, `test_zones_of_a_deleted_object_are_reset_only_after_its_get`,
`test_get_of_a_deleted_object_continues_after_a_failover` `test_get_of_a_deleted_object_continues_although_writes_need_its_zones`,
`test_stalled_get_of_a_deleted_object_does_not_deny_its_zones_to_writes` and `ReadLeasesTest`. Expected to fail: `test_resumed_download_has_one_version` and `LostRetentionTest`.

The third fix first [raised write amplification](../leases-and-gc.md), and now applies only to a GET that has lasted 200 ms.
