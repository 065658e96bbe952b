# The example uploader misjudged whether the trip equals the recording

**Found by** independent testers (models) of the S3 clients and the connectors, in three forms:

| Symptom | Cause | Fix |
| --- | --- | --- |
| "Not a prefix" for a prefix from a multipart upload | It took a composite CRC32 for that of the bytes | It lets the gateway compare the bytes, as for a trip without a CRC32 |
| "Not a prefix" after another run had uploaded new bytes | It read the recording's size before the HEAD | It reads the size afterwards |
| Exit status 0 although a late append had made the trip longer | A recognized retry answers with the size of its first execution | After its appends it sends another HEAD, and verifies a longer trip again |

**Cost.** One more HEAD for each run that appends.

**Tests.** The uploader's tests in `tests/integration/test_example_faults.py`.
