# A listing across many deleted trips timed out

**Found by** reading the code, after an independent tester (a model) of the clients measured that a LIST skips about 2.5 million deleted trips per second.

**Symptom.** Deleted trips stay in the index for 8 days. At that rate, a page that follows 13 million exceeds the 5 s of the documented nginx, and one that follows 150 million exceeds boto3's 60 s. Each retry starts again.
On real processes, 800 concurrent listings of 100,000 deleted trips made a page take 12 s. nginx answered 504, and boto3 with a timeout of 4 s failed. Millions of deleted trips were not run.

**Cause.** Each request to a range skips at most 4,096 keys and has its own deadline. The gateway repeats it until the page is full, and sent nothing meanwhile.

| Option | Result |
| --- | --- |
| An empty truncated page | Rejected after reading the clients. s3cmd ends a V1 listing there without an error. s3fs tests a directory with one V2 page, and would report it missing |
| A short page that is not empty | No progress: the next page starts in front of the same deleted trips |
| Whitespace within the document | Chosen. The page is the same as before |

**Fix.** After 1 s, a listing sends status 200 and the root element's start tag in a chunked response. It then sends 16 spaces per second while its scan advances.
A failed write also ends the scan of an abandoned listing.

Another independent tester (a model) showed that the wait for a paused owner also started the response, after which rclone made only two attempts. A range request of over 1 s no longer counts toward that start, so a listing whose every step is that slow, as under overload, sends no whitespace.

**Cost.** An error after that start closes the connection instead of getting a status, and the access log shows 200. The page is no faster, so a client with a limit on the whole request still fails.

**Tests.** `SlowListingTest` and `BoundedScanTest.ListingReportsProgressAmongDeletedTrips`.
In a rerun with pages of 14 s, boto3 (V1, V2 and versions), the AWS CLI, rclone, s5cmd, s3cmd, s3fs and pyarrow answered correctly, directly and through nginx, as did boto3 through HAProxy.
When the gateway was killed within a page, boto3, rclone, s5cmd and pyarrow reported an error, and s3cmd retried.
