# After a listing, s3fs omits later appends (partly open)

**Found by** an independent tester (a model) of plain use.

**Symptom.** After `ls()`, `open().read()` returned the trip at its listed size, without an error. After a PUT it did fail, but not with `FileExpired`.

**Cause.** s3fs caches listings without an expiry, and relies on `If-Match` to notice a change. A ranged GET accepts a trip's earlier ETag, so that SDKs can download an open trip. s3fs recognizes a 412 by a word of Amazon's message.

**Fix.** The message now has that word.

**What remains.** The read is a true prefix of the trip, but an old one. Its request is the same as that of a download which began before the append. Refusing it by the `User-Agent` would make every s3fs read of a growing trip fail. `use_listings_cache=False` avoids it.

**Tests.** `test_s3fs_recognizes_a_replaced_object`. `test_s3fs_reads_the_appends_after_a_listing` is an expected failure with the cache.
