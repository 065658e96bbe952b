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

**Cost.** A kill during a write repeats its lines. `sent_bytes` now includes the last piece of an aborted download. The file of excess unauthenticated requests is not completed.

**What remains.** The lines are lost with the memory: in a power loss, or if both processes are killed, as the OOM killer does. A queue in `/dev/shm` that the next start writes out would cover
the latter, and was not built. No fix exists for a power loss: while the disk is blocked, a request must either wait or complete without a stored line.

**Tests.** `test_request_that_precedes_a_kill_is_in_the_access_log`. `test_request_that_precedes_the_loss_of_all_memory_is_in_the_access_log` is the expected failure.
