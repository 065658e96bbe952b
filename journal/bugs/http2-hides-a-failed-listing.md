# With HTTP/2, HAProxy ends a failed slow listing like a complete one

**Found by** an independent tester (a model) of the whitespace that slow listings send.

**Symptom.** With `alpn h2`, HAProxy 2.6 ended the stream normally when the gateway closed the connection. The XML was incomplete, so pyarrow failed with a parse error instead of retrying, in 5 of 5 listings.

**Attempts.** The gateway closed after a chunk's size, within a chunk's data, and after an invalid chunk header. HAProxy ended the stream normally in all three.

**Outcome.** The documented configuration requires `alpn http/1.1`, with which the tester's 3 listings were retried. No test runs HAProxy with HTTP/2.
