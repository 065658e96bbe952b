# Late requests that the check at the commit does not cover

**Found by** reading, while that [check](../overtaken-requests.md) was built. An independent tester (a model) showed the second and third on real processes. All are open, and none has had an attempt at a fix.

| Request | Why it passes | Effect | Fix to try |
| --- | --- | --- | --- |
| CreateBucket | A deleted bucket's definition is gone, and its mark with it. The request only waits for the close | An empty bucket returns | Keep the mark with the name's record of its predecessors |
| DeleteBucket, after a CreateBucket of the existing bucket | That success does not advance the bucket's mark | The empty bucket is removed | Store a mark for it, as a DELETE of a missing key does |
| A copy or a change of a bucket, 2 s after another late one | The retry's hash omits the copy's source and the bucket's settings | A tester restored a lifecycle rule of 1 day over one of 90 | Hash the signed request at the gateway |
| `drain`, `undrain`, `coding` | They name no state. Not tested | A command that a paused controller held may undo a later one | The token of the other commands |
| Any, 30 minutes after it was overtaken | The later change's mark has expired | A very slow upload replaces a later object | Record in a staged body's entry that it was overtaken |
| The retry of an overtaken request | Before the finalization, or with only a range's mark, an overtaking cannot be told from a change of another key | As in 0.4.0 | |

**Test.** `test_late_creation_does_not_undo_the_deletion_of_a_bucket` is expected to fail. The others have none.
