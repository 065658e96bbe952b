# Outdated figures of kept trips evicted others, and delayed evictions

**Found by** two independent testers (models), in a range with 12,000 kept objects.

| Symptom | Cause |
| --- | --- |
| A purged trip still counted toward the budget, and an older trip of another range was evicted | Only the next scan noticed a purge or a restore, after 0.5 s for each 128 entries |
| The status counted a restored trip as deleted for 47 s | The same |
| After a stall of the log, the budget was exceeded for 48 s, and the status showed no kept trip | A scan omitted the trips that it had tried to evict, also if that failed |

**Fix.** Each range has a table of its evictable trips, which every committed record updates. One scan completes it after a takeover. Reports and evictions read the table, so the scan intervals are gone.

**Rejected.** Scanning sooner after a removal: at 250,000 trips, the short interval is still 40 s.

**Cost.** The table takes about 170 bytes and the key for each trip, by calculation. The controller still adds reports that are up to a heartbeat apart.

**Tests.** `KeptTripEvictionTest.PurgeAndRestoreReduceTheReportedBytesAtOnce` and `ThreeTargetKeptTripTest.FailedEvictionIsRepeated`.
