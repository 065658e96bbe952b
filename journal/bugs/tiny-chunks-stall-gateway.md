# Bodies of tiny chunks stalled a gateway

**Found by** an independent tester (a model) of the fix for [paused refused bodies](paused-refused-body-loses-connection.md).

**Symptom.** Unsigned PUTs got 403 and kept sending chunks of one byte. With 16 such connections a gateway was declared down, and 32 per gateway stopped all appends.

**Cause.** A connection yielded only after 2 MiB, a limit that suits copying. Decoding that much in one-byte chunks takes about 35 ms, and the times of all connections add up.
The earlier fix made this reachable without credentials. Signed bodies had the same defect, also in the `aws-chunked` encoding, so discarding refused bodies undecoded would not have sufficed.

**Fix.** Both decoders stop after each 4 KiB of chunk lines, and wait in a `StepQueue`. All its connections together get the time of one background task, so their number
neither lengthens an iteration of the event loop nor starves checkpoints. The input that follows a connection's last response waits in such a queue after each read.

The longest wait of an append, in one run of 8 s each on a loaded machine:

| Body | Before, 32 connections per gateway | After, 32 | After, 300 |
| --- | --- | --- | --- |
| Unsigned and chunked | 7.8 s | 0.02 s | 0.27 s |
| Signed and `aws-chunked` | 7.4 s | 0.02 s | 0.19 s |

**Cost.** On a busy thread, bodies of tiny chunks and refused bodies are read at the rate of background work.

**Tests.** `HttpServerFairnessTest.BodiesOfTinyChunksAlternateWithBackgroundWork` and `RequestBodyTest.TinyAwsChunksAlternateWithBackgroundWork`.
`tests/integration/test_s3_tiny_chunks.py` checks the decoded bytes.
