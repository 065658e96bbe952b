# `aws s3 mv` lost a closing append

**Found by** reading the code during [the first fix](move-loses-appends.md), and shown on real processes by an independent tester (a model) of the S3 clients.

**Symptom.** A trip's metadata was changed, and the trip was then moved. Its final append arrived between the copy and the DELETE, and was under neither key.

**Cause.** The copy saw an object without appends, and the DELETE a closed trip. Each is movable, and nothing connected the two requests.

**Fix.** When the move reads an object that is not closed, it first stores the size in the object's attributes. Its DELETE gets 400 if the size differs.

A self-copy keeps that size. The first version dropped it, as an independent tester (a model) of the fix showed.

| Rejected option | Reason |
| --- | --- |
| Refuse each unclosed object that replaced a trip | Refuses plain files too, and misses a trip that began with a PUT |
| Keep the size in the owner's memory | A failover would lose the append |
| Close the object when the move reads it | A failed move would stop the vehicle |

**Cost.** One log record for each moved object that is not closed, unless the credentials cannot delete it.

**Test.** `test_aws_cli_move_keeps_a_closing_append`.

## Overlapping moves

At first a second move replaced the size. A DELETE does not say which move sent it, so the first move's DELETE then lost the append.

**Fix.** The first size stays. **Cost.** Once such an object has grown, no `aws s3 mv` deletes it, and the message says to copy and delete it.
The test above demanded that a second move succeed, which is this bug, and now ends with a plain DELETE.

**Test.** `test_overlapping_moves_keep_a_closing_append`.

## A full cluster

A full cluster refused the record, and a move to a local file continued without it. On real processes, its DELETE then removed a closing append
that was acknowledged after space had returned.

**Fix.** No move continues without the record. It adds at most 16 bytes and a copy of shared attributes to the index. It needs no admission if that is at most
0.075% of the object's size, because even a failing move of all such objects then takes only half of the margin between the data and overflow floors.

| Rejected option | Reason |
| --- | --- |
| Never ask for admission | A failing recursive move of tiny objects could block all deletes |
| Always answer 507 | Downloads could not free a full cluster |
| A flag instead of the size | The flags are a varint that equal neighbours share, so the entry grows too |

**Cost.** On a full cluster, the move of a smaller, unclosed object to a file gets 507. `cp` and `rm` work.

**Test.** `test_move_keeps_an_append_that_follows_the_return_of_space`.

## Since 0.4.0

The move's DELETE succeeds if it can [keep the trip](../recoverable-deletes.md), and the tests above restore it. Since 0.5.0 it [always can](../copy-records.md).
`test_move_keeps_a_grown_trip_beyond_the_budget` and `test_moves_are_refused_as_before_until_the_upgrade_is_finalized` cover that.
