# A failed allocation ended a process without a message

**Found by** a search for the cause of a [load generator's silent exit](../runs-on-machines.md).

**Symptom.** After `prlimit` had lowered its memory limits, a running generator ended with `SIGABRT` and an empty log.

**Cause.** Debian's `mi_new()` calls `abort()` when it gets no memory.

**Fix.** An error callback of the allocator writes `zonestore: out of memory` and the limits to check, and then aborts. A first attempt with
`std::set_new_handler` printed nothing, because that library does not call it.

The process still ends, on purpose. A crash is within the failure model, and the service unit restarts the node, whereas continuing after
a partly applied change could give wrong answers. With Linux's default overcommit, the kernel kills the process instead, and only its own log says so.

The original exit remains unexplained. Name lookups now share at most 256 threads. A generator passed 8 s of 5,600 to 8,000 retries/s
against refused connections to a host name, with 156 threads and 116 MB.

**Cost.** A failed `malloc()` inside a C library that uses this allocator now ends the process too.

**Test.** `test_failed_allocation_is_reported`.
