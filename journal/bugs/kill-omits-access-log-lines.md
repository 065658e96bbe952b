# A killed gateway omitted completed requests from its access log

**Found by** reading the code after [the fix for shutdowns](shutdown-omits-download-from-access-log.md), and reproduced on real processes.

**Symptom.** After 200 requests and SIGKILL, the log had 198, 172 and 136 lines in three trials.

**Cause.** A line was queued after its response, and a thread writes the queue every 50 ms.

**Fix.** A line is queued before the response's last byte, in a ring buffer that is consistent at every instant. The process that
[holds a dead gateway's memory](../large-failover.md) appends the unwritten part to the file.

| Rejected option | Reason |
| --- | --- |
| Write to the file, or to a mapping of it, in the request | It can block on the disk, and the log must never delay a request |
| Send each line to another process | A system call for each request, and one more process |

**Cost.** A kill during a write repeats its lines. `sent_bytes` now includes the last piece of an aborted download.

**Test.** `test_request_that_precedes_a_kill_is_in_the_access_log`.

## A kill of both processes

The OOM killer and `systemctl kill` end the helper too. The log then had 19 of 20 lines.

**Fix.** The ring buffer is a file in `/dev/shm` with mode 0600, which its gateway locks. Its name has a hash of the log's path and a random suffix, so nobody can occupy it.
A starting gateway appends the unlocked queues that its user owns to their log if that is its own, discards those that are damaged, and removes the empty ones of other logs.
The helper still writes at once, because a gateway may never start again, or start in a new container.

**Cost.** 32 MiB of `/dev/shm` per gateway, allocated at its start so that no request can get SIGBUS. Without that space it warns, and only the helper protects the lines.

**Tests.** `test_next_start_completes_the_access_log_after_a_kill_of_both_processes` and `LineQueueTest`.

## The log was never synchronized

**Found by** reading the code for a way to shorten the loss at a power failure. The manual promised 50 ms, but the writer only flushed to the page cache, which Linux writes back after about 30 s.

**Fix.** The writer's thread calls `fdatasync` after each batch, and synchronizes the directory when it opens a file. No request waits for that.

**Cost.** Up to 20 synchronizations per second on a gateway that logs requests. A kill during one repeats that batch.

**Test.** `test_line_of_the_access_log_is_synchronized`, which traces the system calls. No test cuts the power.

## What remains

The lines are lost with `/dev/shm`, as in a power loss. No fix exists: while the disk is blocked, a request must either wait or complete without a stored line.
Waiting would let one gateway's log disk stop reads, and add a synchronization to each. A copy of each line on another host would add a round trip to each, and a new service.
`test_request_that_precedes_the_loss_of_all_memory_is_in_the_access_log` is the expected failure.
