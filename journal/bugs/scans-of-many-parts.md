# Many parts of open uploads made a range fail over every 5 s

**Found by** an independent tester (a model) of the S3 clients, from an earlier tester's lead. From about 240,000 parts, the owner missed its
heartbeats at each lifecycle pass. With 640,000, one of eight appends succeeded, and ListMultipartUploads got 503.

**Cause.** The pass limited a step to 128 uploads, but visited all their parts, and all dead entries, without yielding. So did
ListMultipartUploads and DeleteBucket.

**Fix.** `scan_uploads` asks its caller about each stored entry before any work on it, and can start at any entry. The pass stops after 128
entries of any kind. The listing and DeleteBucket seek past an upload's parts, and stop after 4,096 keys or entries. ListParts starts at
its own upload. Ending a step only between keys was rejected, because one key can have many uploads of 10,000 parts.

**Result.** In the tester's case with 640,000 parts: no failover, 747 of 747 appends succeeded, and the longest wait was 0.04 s.

**Cost.** A pass over those parts takes at least 50 s (calculated), which delays the expiry of idle bodies and old uploads by as much.

**Tests.** `BoundedScanTest.ExpirationYieldsAmongThePartsOfOneUpload`. `ListingContinuesAfterManyAbortedUploads` guards the new continuation.

## Concurrent ListParts

A later tester (a model) had 128 clients list uploads of 10,000 parts. That caused 24 and 36 failovers in 30 s, and appends waited 14 and 28 s.

**Cause.** Parts are stored in the order of their arrival, so each page and each Complete visits all of them, in about 50 ms. The owner ran all received listings without yielding.

**Fix.** A range runs them in turn, 12 µs apart per listed part, and answers 503 to those that would wait over 0.3 s. With 8 µs and a limit of 1 s, the case still had two failovers.

An independent tester (a model) showed that this backlog also refused another credential's completions of one-part uploads: 29 succeeded in 20 s instead of 519.
An upload of fewer than 64 parts now takes the queue of key listings, which refuses nothing. Larger uploads still share one queue, whatever their credentials.

**Cost.** A range lists at most 83,000 parts per second.

**Test.** `BoundedScanTest.ListingsOfManyPartsArePacedAndTheirExcessIsRefused`.
