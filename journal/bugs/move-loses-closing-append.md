# `aws s3 mv` lost a closing append

**Found by** reading the code during [the first fix](move-loses-appends.md), and shown on real processes by an independent tester (a model) of the S3 clients.

**Symptom.** A trip's metadata was changed, and the trip was then moved. Its final append arrived between the copy and the DELETE, and was under neither key.

**Cause.** The copy saw an object without appends, and the DELETE a closed trip. Each is movable, and nothing connected the two requests.

**Fix.** When the move reads an object that is not closed, it first stores the size in the object's attributes. Its DELETE gets 400 if the size differs, and a second move succeeds.

A self-copy keeps that size. The first version dropped it, as an independent tester (a model) of the fix showed.

| Rejected option | Reason |
| --- | --- |
| Refuse each unclosed object that replaced a trip | Refuses plain files too, and misses a trip that began with a PUT |
| Keep the size in the owner's memory | A failover would lose the append |
| Close the object when the move reads it | A failed move would stop the vehicle |

**Cost.** One log record for each moved object that is not closed, unless the credentials cannot delete it.

**What remains.** A full cluster refuses that record. A move to a local file then continues without it, like another tool's move, because reads and deletes must keep working.
It loses an append only if space returns before its DELETE. Writing the record into the reserve would let a failing recursive move block all deletes.

A second move of the same object replaces the size, and the DELETE does not say which move sent it. If the second one then fails, the first still loses
the append. `test_overlapping_moves_keep_a_closing_append` is the expected failure.

**Test.** `test_aws_cli_move_keeps_a_closing_append`.
