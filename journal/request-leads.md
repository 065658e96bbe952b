# Leads about requests that showed no bug

Each ran on real processes, with two gateways and three targets.

| Lead | What was run | Why the promise holds |
| --- | --- | --- |
| Behind nginx, a copy or POST that waits at a paused gateway executes late | Three each of CopyObject, DeleteObjects, Complete and form uploads (up to 6 MB), abandoned during pauses of 0.4, 2, 2 and 7.5 s. None of the 48 executed; without a pause all 12 succeeded | nginx passes the close on, and a gateway refuses what predates its stall |
| The AWS CLI deletes a move's source after a 412 | `aws s3 mv --no-overwrite` (2.34.24) of 5 and 20 MiB, with 412 for CopyObject and Complete. It sent no DELETE | It deletes only after a success. Its [exit status](bugs/aws-cli-ignores-412.md) was a bug |
| The same after an error in a 200 response | Nothing; by the code | A copy and Complete send their status only after the commit |
| `s3cmd mv -r` gets 404 | Ten keys with `+`, a space, `%`, `?`, `//` and a trailing `/`, a trip and 20 MiB. All moved | The likely cause was [the `+` in a copy's source](bugs/plus-in-copy-source.md) |
| s3fs in append mode extends a closed trip | s3fs 2026.9.0 got 409 for a trip of 6 MiB. One of 10 bytes became an open object of 11 | Below 5 MiB it sends GET and PUT, and a PUT may replace any object without a hold. The manual now says so |
| HAProxy ends a stopping gateway's 10 s of draining after 2 s | Nothing; by the configuration | It is a [recorded cost](bugs/paused-gateway-behind-proxy.md). A GET may close early, and an aborted write is repeated |
| On a full cluster, DeleteObjects waits over 10 s | Zones of 1 MiB, and 30 requests of 1,000 trips with keys of 1,020 bytes. Sent at once, the last succeeded after 14 to 15 s, with retries. Sent in turn, they took 7 s, and none over 0.8 s | No failover is involved. Deletes [wait for checkpoints and merges](full-cluster-deletes.md), here of 30 zones of keys. They continue, and the excess gets 503. Why the burst takes twice as long was not examined |
| The same for changes of buckets | DeleteBucketCors of 1,500 buckets with 19 kB of tags each. 400 clients took 22 s and waited up to 17 s; 16 clients took 29 s and waited up to 0.7 s | Likewise. All succeeded, and the rate does not fall with more clients |

Version 0.1.0 stored revocations only in etcd, so nothing can restore them if etcd is lost before the upgrade. An independent tester (a model) saw that once, and `zonestore rebuild` now says so.

The other leads were bugs: [queued expirations](bugs/deleted-rule-deletes-objects.md), [an earlier MD5](bugs/md5-etag-matches-recreated-trip.md),
[an empty last part](bugs/empty-last-part.md) and [an append with a hold](bugs/append-with-hold-exceeds-record.md).
