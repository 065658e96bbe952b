# Each slow or presigned part reads all parts of its upload

**Found by** an independent tester (a model). It is a cost of the [check of parts](../overtaken-requests.md#parts), and is open.

**Symptom.** In an upload of 9,000 parts, such a part took 16 ms of gateway CPU, against 1.3 ms in 0.4.0. 300 presigned parts took 9.3 s instead of 3.1 s. No request failed, and another client's slowest append took 0.12 s.

**Cause.** Parts are indexed by their stream, so `find_discarded_part_time_ms` finds a part's number only by a scan, also if that number is new.

**Considered.** A set of each upload's numbers in the owner's memory would spare new numbers the scan. A scan misses uncommitted parts, so an entry must outlast all 8,192 requests of a range, and bitmaps would then take 32 MB per range.
Not yet tried: a compressed set, or an entry per number in the marks' section.
