# The MD5 ETag of a deleted trip matched its successor

**Found by** a review (a model) of the code, and shown by an independent tester (a model) of the S3 clients.

**Symptom.** Two trips under one key began with the same PUT. A reader that followed the first with that PUT's ETag got 206 with the second one's appends.

**Cause.** A ranged GET accepts an earlier ETag of the object, but an MD5 names no version. The first guess was that this is harmless, as equal MD5s mean equal bytes; that holds only for the uploaded bytes.

**Fix.** If an object replaces a trip, its first append records the uploaded size, and the MD5 matches only ranges that start within it. Refusing the MD5 of such an object altogether would fail the download of an open trip after each
change of its metadata. Limiting every MD5 would break readers that follow a trip from its first PUT.

The first version required the range to *end* within the upload. An independent tester (a model) of the fix showed that this failed those
downloads after all, because boto3's last range is open-ended.

**Cost.** On a key that had another trip, a reader that follows the new one by the ETag of its PUT gets 412 for a range of only appended bytes, even if the two began
differently. It must take the ETag from a HEAD. Avoiding that needs the MD5 of every earlier trip. The fix stays, because joined trips are worse.
The audit reported such a 412 once, and its model now permits it in exactly this case. `test_md5_etag_of_a_successor_matches_its_appends` is the expected failure.

**What remains.** A deleted trip is remembered for 8 days. A reader that resumes later still gets the successor's bytes beyond the size that it saw with that ETag. While that time was a day, it got 206 on real processes whose clocks were advanced by 26 hours.
Its request equals that of a reader who follows the successor, so only a tombstone that is kept for ever could refuse it.
`MutationPlanTest.Md5IsKnownToMatchTheAppendsOfASuccessorAfterEightDays` is the expected failure.

Two alternatives were built and removed:

| Attempt | Result |
| --- | --- |
| Limit every MD5 to its upload, which needs no tombstone | A reader that follows a key's only trip by the ETag of its PUT gets 412, so the test below failed |
| Give an object that replaces a trip an ETag that names its version | The 412 ended, but the audit failed. The PUT's ETag was no longer its MD5, which S3 clients may verify |

While a PUT's ETag is its MD5, the readers of two trips with equal uploads send the same request and need opposite answers, so no fix serves both. For unequal
uploads, a bounded record of the earlier trips' MD5s would make the 412 rarer. That was not built.

**Test.** `test_md5_etag_of_a_deleted_trip_matches_only_the_bytes_that_it_covers`.
