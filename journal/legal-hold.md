# Legal holds and closed trips

## Problem

In 0.1.0 a hold was the tag `zonestore-hold`, which only expiry respected. PutObjectTagging replaces all tags, so labelling a trip
removed its hold, and the trip then expired. A copy of a closed trip onto itself, which is how S3 clients change a Content-Type, reopened it.

## The hold

The range owner refuses each deletion and replacement where it checks the other conditions, under the key's lock.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where the hold is stored | A flag in the attributes, or the tag. Replacing the tags first turns the tag into the flag, so objects of 0.1.0 need no migration | A bit in the index entry: old objects would need a scan |
| Pipelined PUTs | A PUT that sets a hold keeps the lock until it commits | Pipelining it: the next PUT sees only the pending version number, and would replace the held object |
| A repeated PUT that set the hold | 403, as `If-None-Match` gives 412 | Recognizing it by MD5, which a collision would turn into a wrong 200 |
| A hold on an append | It is set in the append's record | Ignoring it like the append's other attributes: the client would believe the trip held |

Three mistakes were found by tests or review:

- A PUT stored its attributes only if they had a header or a tag, so the hold header alone had no effect.
- An append whose bytes were already stored answered 200 without setting the hold that it asked for.
- The simulator's durability checker assumed that a held object never expires, which is false once the hold is lifted.

In the simulator 21% of writes set a hold, which would have made deletions rare. Its client therefore lifts a hold that blocks a request, and repeats that.

## Closing

The AWS CLI copies objects above 8 MiB in parts, so a real trip's self-copy is a multipart upload. Each part records that it came
from its own key, and the owner decides at the commit, which also covers a trip that is closed during the copy. A copy to another key
stays appendable, as in 0.1.0.

- The first empty final append marked a PUT object as appended, which changed its ETag without a change of content. Seed 100436 found that.
- When object names got a pointer to their caller, their defaulted comparison stopped recognizing self-copies. The integration test caught it.
