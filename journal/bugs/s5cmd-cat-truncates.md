# `s5cmd cat` truncates its output and exits with 0 (a limit)

**Found by** an independent tester (a model) of the S3 clients. When the gateway was killed and restarted, 5 of 5 runs wrote 1.8 to 5.6 MB of 300 MiB.

**Cause.** It is in the client. The Go SDK's `downloadChunk` repeats an interrupted part from its first byte. s5cmd's `OrderedWriterAt`
queues those bytes, and flushes its queue only while the first entry's offset equals the count of written bytes. That offset is lower, so it
writes nothing more, and every write reports success. Any connection that closes within a body suffices.

**Options.** The server has none. A crashed gateway cannot keep its connection, and the repeated request is a valid ranged GET that gets the
correct bytes. Refusing it would break `s5cmd cp`, which sends the same request and is the workaround.

**Test.** `test_s5cmd_resumes_after_a_closed_connection`: `cat` is expected to fail, and `cp` passes.
