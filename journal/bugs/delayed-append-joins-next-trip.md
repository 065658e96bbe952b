# A delayed append joined the key's next trip

**Found by** reading the code during [an earlier fix](delayed-first-append.md), and shown on real processes by an independent tester (a model) of the S3 clients.

**Symptom.** A trip was deleted or overwritten, and its successor reached the offset of a delayed append. That append got 200, and its bytes
were in the wrong trip. A delayed first append with other bytes also recreated a trip if it was signed in the second of the trip's latest append.

**Cause.** The replay guard ran only for a missing key, and took any other bytes in the stamp's second for a quick recreation, however late they came.

**Fix.** An object that replaces a trip stores `min_signed_s` in its attributes: the signing time of its own first append or, after a PUT or copy, that of the trip's
latest append. A self-copy keeps the value. An append that was signed earlier gets the guard's 503, also if it would only close the object. The SDK's retry
passes, and lowers the value. Once a stamp is 1 s old, the writer's clock has left its second, so it then matches all bytes.

The first version stored that wildcard in the tombstone, where an owner of 0.2.0 then matched nothing, as an independent tester (a model) of the fix showed. The tombstone
now gets the next second instead. During an upgrade, a retry at an offset above 0 passes only through a gateway of 0.3.0.

| Rejected option | Reason |
| --- | --- |
| Compare every append with the key's latest signing time | Refuses appends to all trips whenever a clock is set back or two writers alternate |
| Use the deleted trip's latest signing time for an appended successor too | Misses an attempt that was signed after the last stored one |
| Use a PUT's own signing time | The PUT may come from a client with another clock than the vehicle's |
| Always refuse the stamp's whole second | Every quick sequence of append, DELETE and append would get a 503 |

**Cost.** About 6 bytes of attributes for an object that replaces a trip. On such a key, a clock that is set back to before `min_signed_s` costs one retry and 1 s. A client without
`amz-sdk-invocation-id` is refused until its clock has passed that time, and an older presigned URL must be signed again.

**What remains.** With a relay that [withholds the close](late-mutation-behind-its-close.md), an append passes if its signing time is not below `min_signed_s`, as a timely one's is not.

**Tests.** `test_delayed_append_does_not_change_the_next_object`, `test_clock_that_is_set_back_costs_one_retried_append` and
`MutationPlanTest.OtherBytesRecreateATripOnlyWhileTheSecondOfTheirSignatureMayLast`. `test_delayed_copies_do_not_recreate_the_trip` demanded 200 for other bytes of
the stamp's second, 3 s after the deletion, which is this bug. It now expects 503, and 200 for a later second.

Since 0.4.0 an append that names its trip's [generation](../../docs/s3-api.md#generations) cannot extend another: `test_uploader_does_not_extend_the_successor_of_its_trip`.
