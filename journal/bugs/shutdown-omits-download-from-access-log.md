# A download that a shutdown aborted was missing from the access log

**Found by** an independent tester (a model) of access control.

**Symptom.** A client had received 20 MB of a trip when its gateway stopped, and the log had no line for it.

**Cause.** The line was written after the handler returned, and a shutdown destroys the handlers that remain.

**Fix.** A destructor writes the line, so cancellation does too. A gateway that is killed or loses power still writes no line for its open
requests. A second line at the start of each download would narrow that, but would break programs that count one line for each request.

**Tests.** `test_download_that_a_shutdown_aborts_is_in_the_access_log` in `tests/integration/test_access_control.py`.
