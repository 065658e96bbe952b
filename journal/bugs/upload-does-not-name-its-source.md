# An aborted multipart copy keeps its source, and a skipped range does not (open)

**Found by** an independent tester (a model) of [copy records](../copy-records.md), by reading.

**Symptom.** Some parts of a trip are copied, and the upload is aborted. The trip's DELETE then frees nothing for a day. Conversely, an upload that skips a range but includes the trip's end counts as complete.

**Cause.** The source stores only the highest offset of the latest upload. The upload does not store its source, so neither Complete nor Abort can correct the record.

**Partial fix.** A part 1 that starts above offset 0 records an empty copy. Other gaps cannot be told from parts that are still to come. No append can cause a gap: the client has chosen to omit those bytes.

| Option | Why it was not built |
| --- | --- |
| Store the source in the upload, for Complete and Abort | It is the likely fix, and time was lacking. It needs a new stored field, a limit on the number of sources, and a request that clears a record |
| Count the copied bytes in the source | A retried part counts twice |
| Store the copied ranges in the source | Up to 5,000 intervals, in attributes that every read returns |

**Tests.** `test_aborted_multipart_copy_keeps_nothing` and `test_trip_is_kept_if_its_copy_omits_its_start[2]` are expected to fail.
