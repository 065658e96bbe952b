# A steadily arriving body expired as idle

**Found by** an independent tester (a model) of the S3 clients. An append of 4 MiB at 3,000 bytes/s got 503, "the request body expired", on every attempt.

**Cause.** The owner aborts a staged body that has gained no chunk for five minutes, but the gateway stages 1,152 KiB at a time.

**Fix.** While it receives a large body, the gateway sends an empty piece every 30 s. The owner already refreshed the upload's time at each piece,
and the lifecycle worker now counts a change of that time as progress. The HTTP server's limit still ends a stalled sender, and the body of a dead
gateway still expires. Staging single chunks would not suffice: 96 KiB take 12 minutes at the documented minimum rate.

**Test.** `SlowBodyTest` in `tests/simulation/tests/requests/slow_body_test.cc`.
