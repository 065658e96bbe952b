# `aws s3 mv` lost the appends that followed its listing or HEAD

**Found by** an independent tester (a model) of the S3 clients, who also suspected the third case.

Each move that was run deleted its source, and exited with 0.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The AWS CLI 2.25 copied 9,437,184 of 9,502,720 bytes of a trip that closed after the listing | It takes its parts' ranges from the listing and names no ETag. [The guard](move-loses-closing-append.md) saw only a closed trip | Complete gets 400 unless the last part that a move has copied includes the source's last byte. A second move succeeds |
| With the CRT transfer client, the closing append to an empty object was lost | It downloads such an object by HEAD alone, which recorded no size | A move's HEAD of an empty object records it too |
| Suspected: no guard applies to early versions of the AWS CLI 2. None was available to run | Their `User-Agent` is believed to have `command/s3.mv` | That is recognized too |

**Rejected.** Recording the largest offset that a move has read costs a record for each part, and an overlapping move would raise it.

**Cost.** A part has one more flag, in a byte of the request that 0.2.0 leaves 0.

**Tests.** `test_move_in_parts_keeps_an_append_after_its_listing`, `test_move_by_head_keeps_an_append_to_an_empty_object` and
`test_move_by_an_older_aws_cli_keeps_an_open_trip`. The tester's two scripts pass.
