# A process ended when epoll watches ran out

**Found by** a review of the host's limits, by reading.

**Symptom.** Once `epoll_ctl` failed with `ENOSPC` or `ENOMEM`, the next connection ended the process with a failed check.

**Cause.** `DescriptorWatcher` treated the failure as impossible.

**Fix.** Only the connection fails: its reads and writes return the error, an outgoing one counts as unreachable, and the log names
`fs.epoll.max_user_watches`. The event is `host.epoll_watch_failed`. A stream that cannot get its second, prioritized watch works without
priority, and the wait for a signal polls. A process that cannot get the watches of its event loops still ends as it starts.

**Test.** `test_connections_without_an_epoll_watch_are_closed` in `tests/integration/test_host_resources.py`. The limit is machine-wide, so a
seccomp filter returns its error for descriptors from 200 on. 0.2.0 ends with `descriptor=200: No space left on device`.
