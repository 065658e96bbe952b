# Moving an open trip lost appends

**Found by** the project's own tests, and shown again by an independent tester (a model) of backup and restore.

**Symptom.** `aws s3 mv` of a trip that was being appended to succeeded, and the last 2 or 3 acknowledged appends were under neither key, in 5 of 5 trials.

**Cause.** S3 has no move. The client copies, and then deletes without a condition.

**Fix for the AWS CLI 2.** It names its command in `User-Agent` (`md/command#s3.mv`; version 2.34.24 was traced). Such a request gets 400 if it would copy, download or delete an open trip. A closed trip cannot grow, and
the ETag that the CLI sends with each range must match exactly. The first attempt answered 412, which the CLI takes for an existing destination: it skipped the key, and exited with 0.

**Cost.** `aws s3 mv` also refuses an open trip that is idle. Close it, or use the conditional move of [the manual](../../docs/clients.md#copy-or-move-a-trip). An idle time cannot decide this, as a vehicle may resume at any time.

**Other clients cannot be refused.** These two histories consist of the same requests:

1. A move: copy, an append by the vehicle, DELETE.
2. A snapshot, an append by the vehicle, and an intended DELETE.

The second must delete the trip, so a server that sees only the requests deletes it in the first too.
Traces confirm this. `s5cmd mv` sends the same requests and headers as `s5cmd cp` and `rm`. So does `rclone moveto` (1.73.3) as `copyto` and `deletefile`, except that the latter
repeats a HEAD. Each move used one connection, but a proxy shares connections, and a client may replace its own at any time. The AWS CLI 1 was not available to trace.

| Rejected option | Reason |
| --- | --- |
| Refuse a DELETE of a trip that grew since its last copy | Refuses history 2, and so every deletion after a backup |
| Refuse it only within seconds of the copy | The pause of a client would still lose data |
| Forward later appends to the copy | Changes a snapshot, and writes to a key that the vehicle's credentials do not cover |
| Refuse appends during and after a copy | Every backup would stop the vehicle |

An object without an append since its upload or self-copy needed [a second fix](move-loses-closing-append.md).

**Fix for all clients, in 0.4.0.** The argument above proves that the DELETE must succeed, and was wrongly taken to prove that it must destroy the bytes. An unconditional DELETE or overwrite of a
recent trip now [keeps it for a day](../recoverable-deletes.md), and `zonestore deleted restore` returns it with every acknowledged append. That also covers s3fs's append mode.
The move's copy still lacks those appends, and someone must notice that in time.

**Tests.** `test_aws_cli_moves_a_trip_only_once_it_is_closed`, `test_unconditional_copy_and_delete_keep_an_append_in_between` and `test_deleted_objects.py`.
