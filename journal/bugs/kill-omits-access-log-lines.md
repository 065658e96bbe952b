# A killed gateway omits completed requests from its access log (open)

**Found by** reading the code after [the fix for shutdowns](shutdown-omits-download-from-access-log.md), and reproduced on real processes.

**Symptom.** After 200 requests and SIGKILL, the log had 198, 172 and 136 lines in three trials.

**Cause.** A line is queued after its response, and a thread writes the queue every 50 ms.

**Not fixed.** A line survives every kill only if it is stored before the response's last byte is sent. A write to the file, or to a mapping of it, can
block on the disk, and the manual promises that the log never delays a request. A shorter interval narrows the gap without closing it. A queue in shared memory would
survive a kill but no reboot, and needs a second process or a restart to write it out. None of these was built.

**Test.** `test_request_that_precedes_a_kill_is_in_the_access_log`, an expected failure.
