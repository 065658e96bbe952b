# A slow first append could not recreate a deleted trip

**Found by** an independent tester (a model) of the S3 clients.

**Symptom.** The deleted trip's writer had a clock that was 5 minutes ahead. Another client's first append of 4 MiB at 0.8 MiB/s got 503 at all 5 attempts.

**Cause.** The owner accepts a retry that follows its refusal within 5 s, and timed both attempts at their commits, so the transfer counted too.

**Fix.** The gateway sends the time that it took to receive the body, and the owner compares the arrivals of the request heads. It keeps its last 1,024 refusals, whatever their age.

**Rejected.** Checking when a large body begins misses a small body on a slow link. `received_s` is a wall clock's time, so a gateway with a wrong clock would
lock clients out. A longer limit would accept two attempts that a relay has delayed.

**Cost.** None measured.

**Behind nginx** the client was still refused at all 3 attempts, because a proxy that buffers the body hides the transfer. The documented configuration now sends that time
in `X-Request-Time`, and the gateway adds it. It trusts any sender, because a false value affects only the sender's own append.

**Test.** `test_slow_retry_recreates_the_trip`, directly and behind nginx.
