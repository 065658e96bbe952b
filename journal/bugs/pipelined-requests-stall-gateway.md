# Unsigned, pipelined requests stopped a gateway's appends

**Found by** an independent tester (a model) of access control.

**Symptom.** Three connections to each gateway made appends wait 11 s, and their refusals wrote 320 MB to the access log in 40 s.

**Cause.** A connection yielded only after 2 MiB of input, which are 70,000 requests that complete without waiting.

**Fix.** A connection starts one request in an iteration of the event loop, and all connections together start at most 64 pipelined ones.
A plain yield would have made an iteration as long as there are such connections, and `wait_for_step` would have queued them ahead of recovery and GC.
Two other cheap inputs of the same kind were found by reading: tiny TLS records, after 256 of which a stream now yields, and endless empty
lines before a request, which now count against the head's limit.

In the access log, requests without valid credentials get a burst of 8 MiB, and then as many bytes as the others. The excess goes to a second
file. Dropping it would have broken the promise that each request is logged. The CORS document is still parsed for each request, which is bounded work.

**Tests.** `HttpServerFairnessTest`, `TlsLimitsTest.TinyRecordsAreDecryptedOverSeveralIterations` and `AccessLogTest`.
