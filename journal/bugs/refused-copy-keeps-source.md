# A refused copy made its source's DELETE free nothing for a day

**Found by** an independent tester (a model) of [copy records](../copy-records.md), which caused it.

**Symptom.** `aws s3 cp` of a closed trip of 160 MiB under a quota of 164 MiB got 403. The client deleted the trip to make room. It was kept, so a PUT still got 403, and DeleteBucket 409.

**Cause.** The record was committed to the source before the destination had checked anything.

**Fix.** The record follows the destination's commit or its unknown outcome, and precedes the response. It is not fenced, since the copy exists even if its client has left.
If the record fails, the copy gets 500 and not a refusal's status, and the client's retry records it.

| Option | Why it was not built |
| --- | --- |
| Remove the record after a refusal | A concurrent copy may have found it, and written none of its own |
| Record once the destination has admitted the body | A small body is admitted and committed by one request, and a large one can still be refused at its commit |

**Test.** `test_refused_copy_keeps_nothing`.

## What remains

The copy is visible for one log write before its record exists, and has none if the gateway fails or the record is refused in between. A client that deletes the source because it sees the copy or its event, without a successful response, is then not protected.
No test shows this. Closing it needs a provisional record for each copy in progress, which a refusal removes.

Parts that succeeded before a refused one [remain recorded after the abort](upload-does-not-name-its-source.md).
