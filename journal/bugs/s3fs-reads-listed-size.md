# After a listing, s3fs omitted later appends

**Found by** an independent tester (a model) of plain use.

**Symptom.** After `ls()`, `open().read()` returned the trip at its listed size, without an error. After a PUT it did fail, but not with `FileExpired`.

**Cause.** s3fs caches listings without an expiry, and relies on `If-Match` to notice a change. A ranged GET accepts a trip's earlier ETag, so that SDKs can download an open trip. s3fs recognizes a 412 by a word of Amazon's message.

**First fix (0.3.0).** The message has that word. The stale read stayed: its request equals that of a download which began before the append, and refusing every earlier ETag
by the `User-Agent` would make each s3fs read of a growing trip fail.

**Fix (0.4.0).** That reasoning missed the offset. If the `User-Agent` names aiobotocore, on which s3fs is built, a range that starts at 0 needs the current ETag. s3fs then raises
`FileExpired`, its usual report of an outdated cache. A download that has started continues, because its later ranges start above 0.

**Cost.** An append between s3fs's HEAD and its first GET also raises `FileExpired`, and the program must open the file again. The share is that interval times the rate of appends:
0.5% for 5 ms and one append per second (calculated). Other programs on aiobotocore get the same 412.

**What no server can see.** A program that seeks before its first read sends the requests of a continued download, and one that has listed the trip at size 0 sends none.
Both read a true prefix of the trip. `use_listings_cache=False` avoids that.

**Tests.** `test_s3fs_recognizes_a_replaced_object`, `test_s3fs_reads_the_appends_after_a_listing` and `test_s3fs_finishes_a_download_during_which_the_trip_grows`.
