# A disk that hung during its open stopped the whole target

**Found by** a review of the target's start, by reading.

**Symptom.** While the open of one drive file did not return, the target did not register, and its healthy drives were out of service.

**Cause.** Opening a file or a ZNS namespace makes blocking system calls on the main thread. The drive timeout applied only afterwards.

**Fix.** Those calls run on a thread of their own. Once it has slept for 30 s without waking, the drive is failed until the next start, like
[one that cannot be opened](bad-drive-file-stops-target.md). A late result is discarded, which releases the file's lock.

**Rejected.** A fixed deadline would fail a healthy drive that takes long to allocate, so the thread's CPU time is the sign of progress.
Opening all drives concurrently would create a new file with a wrong geometry before an existing one reveals the mistake.

**Cost.** Each hung drive delays the start by 30 s.

**Tests.** `test_target_serves_its_other_drive_if_opening_one_hangs`, in which a file lease blocks `open()`, and `StallTimeoutTest`. A ZNS
device that hangs was not tried.
