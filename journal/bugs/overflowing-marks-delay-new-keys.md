# After many deletions, every new key counted as recently changed

**Found by** CI, in which `test_delayed_copies_do_not_recreate_the_trip` failed once at both sizes. An independent tester (a model) then reproduced it in 7 of 8 runs, by first filling the test's
shared cluster to 77% and deleting 20,000 keys. CI's output does not prove that this was its cause.
In a shuffled run on busy cores, the test's last append failed with the same message: it passed only as the apparent retry of an attempt with other bytes, which depended on timing. It now sends a true retry.

**Symptom.** A first append, which the test signs 60 s early, got 503. For a user, new keys waited 0.3 s behind a proxy, and a client with a wrong clock needed a retry for each, for 30 minutes.

**Cause.** While zones are scarce, the [marks](../key-marks.md#where-marks-are-stored) of missing keys may take only a sixteenth of a zone. Beyond that, one time for the whole range replaced them.
The test's result therefore depended on which tests its worker had run before.

**Fix.** A merge adds each key whose mark it discards early to [Bloom filters](../../src/index/discarded_marks.h), at 4 bytes per key and up to 16 MiB per range. Only a key that matches counts as changed.
The test file also has its own cluster now.

| Option | Why not |
| --- | --- |
| Store the filters in the manifest | Every checkpoint rewrites it, so it could hold about 1 MiB. Production overflows only at 2 million keys, so that would have helped only small test clusters |
| Store filters among the marks | A filter covers an interval of keys. Those of different merges overlap, and a split cuts them, so a lookup would need a scan |
| Discard only the oldest marks | A wrong clock can hide any delay, so the wait would remain |
| A time for each of a few thousand hash buckets | 20,000 deletions touch all of them |

The filters are a cache on which no safety depends: the stored time for the whole range is unchanged, and applies wherever they are absent.

**Tests.** `IndexMarkTest.DiscardedMarksAffectOnlyTheirKeys` and `DiscardedMarksTest`.

## What remains

A new owner has no filters, so every new key counts as changed until 30 minutes after the previous owner's last overflow. `NewOwnerKnowsWhichMarksWereDiscarded` is expected to fail for that.
The same holds once the filters are full, at about 4 million discarded marks in 30 minutes, which is 2,300 per second and range.
