# The MD5 ETag of a deleted trip matched its successor

**Found by** a review (a model) of the code, and shown by an independent tester (a model) of the S3 clients.

**Symptom.** Two trips under one key began with the same PUT. A reader that followed the first with that PUT's ETag got 206 with the second one's appends.

**Cause.** A ranged GET accepts an earlier ETag of the object, but an MD5 names no version. The first guess was that this is harmless, as equal MD5s mean equal bytes; that holds only for the uploaded bytes.

**First fix (0.3.0).** An object's first append records the uploaded size. If an earlier trip of the key may have had the same MD5, that matches only ranges that start within the upload. Refusing the MD5 of such an object altogether would fail the download of an open trip after each
change of its metadata. Limiting every MD5 would break readers that follow a trip from its first PUT.

The first version required the range to *end* within the upload. An independent tester (a model) of the fix showed that this failed those
downloads after all, because boto3's last range is open-ended.

**Test.** `test_md5_etag_of_a_deleted_trip_matches_only_the_bytes_that_it_covers`.

## 412 although the trips began differently

At first the limit applied to every successor of a trip. The audit reported such a 412.

**Second fix (0.3.0).** Objects and tombstones carry a Bloom filter of the MD5s with which the key's trips began. It has no false negative, and forgets nothing while the key is in use.
It has 59 bits, the unused flags of a tombstone, because 0.2.0 must read the index during an upgrade. A key whose trip 0.2.0 has removed counts as having had every MD5.
0.2.0 also copies unknown attributes, so the filter names its version.

| Earlier trips that began with other uploads | 0 | 1 | 3 | 10 | 20 | 50 |
| --- | --- | --- | --- | --- | --- | --- |
| Calculated share of new MD5s that get the 412 | 0 | 0.002% | 0.1% | 6% | 31% | 88% |

**Cost.** About 15 bytes for an object that replaces a trip, and up to 3 for the tombstone of a trip with signed appends.

## What remained in 0.3.0

While a PUT's ETag is its MD5, the readers of two trips with equal uploads send the same request and need opposite answers. The later one gets 412, and must take the ETag from a HEAD.

To answer all other readers correctly, the store must know every key and MD5 that ever began a trip. That set grows without bound, also in an empty cluster, so a finite store
errs in one direction or the other:

| Case | Error | Expected failure in `MutationPlanTest` |
| --- | --- | --- |
| A key has had many uploads that were appended to | 412. A larger filter would fill later, and one that forgets would join trips | `NewMd5IsKnownToBeRefusedAfterManyTrips` |
| A key was unused for 8 days, and a reader of its earlier trip resumes | Joined trips, if both began with the same upload. While that time was a day, this gave 206 on real processes whose clocks were advanced by 26 hours | `Md5IsKnownToMatchTheAppendsOfASuccessorAfterEightDays` |

Permanent tombstones would make [their 507](tombstones-keep-cluster-full.md) permanent. A filter of the expired ones fills up, and then equals the first of these attempts, which were built and removed:

| Attempt | Result |
| --- | --- |
| Limit every MD5 to its upload, which needs no tombstone | A reader that follows a key's only trip by the ETag of its PUT gets 412, so the first test above failed |
| Give an object that replaces a trip an ETag that names its version | The 412 ended, but the audit failed. The PUT's ETag was no longer its MD5, which S3 clients may verify |

## The fix of 0.4.0

The first of those attempts is restored: an MD5 serves only ranges that start within its upload, whatever the key's history. The filter is deleted.
Withdrawing that attempt was a wrong guess. Its opposing test demanded that an outdated ETag keeps matching, but a 412 for it is correct HTTP,
while joined trips are a wrong answer. No stock client depends on the match: a download takes the size with the ETag, so all its ranges start within the upload.

A reader that follows a trip from its PUT needs an ETag that names the version. PUT, HEAD and GET return one in `x-zonestore-version-etag`. It has the form of
an appended object's ETag, so it needs no stored field. The `ETag` header stays the MD5, which clients verify.

**During an upgrade** nothing needs the cluster version. A new owner stores no filter, which 0.3.0 reads as "unknown", and then refuses every MD5 beyond its upload.
A copy takes only its source's headers and tags, so it inherits no filter that could name its version by chance.

**Tests.** `MutationPlanTest.Md5DoesNotMatchTheAppendsOfASuccessorAfterEightDays`, `test_md5_etag_does_not_match_the_appends_of_a_keys_only_trip` and
`test_version_etag_matches_the_appends_of_only_its_own_trip`. The audit permits the 412 for exactly these ranges, and also the correct bytes, which a gateway of 0.3.0 may return.
