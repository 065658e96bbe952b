# Failed uploads kept their quota's reservations for five minutes

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** Two chunked PUTs of 45 MiB under a quota of 60 MiB both got 503. With no byte stored, every other write then got 503 for 301 s. A gateway's SIGTERM also left its bodies reserved.

**Cause.** Each body waited for the other's reservation until it timed out with `kUnavailable`. The gateway took that for an unavailable range, and sent no abort.

**Fix.**

- `StagedBodies` aborts every body that has not committed, in the background and with retries: after any error, a cancellation, or a shutdown.
- A body that holds a reservation does not wait for others. It fails at once, and the others wait only until its entry is gone. Letting the older body win would need a list of each prefix's bodies.

**Tests.** `test_one_of_two_growing_bodies_succeeds_and_neither_keeps_its_reservation` and `test_stopped_gateway_releases_its_reservations`.

## What remains

After a crash of the receiving gateway, or if the response to a body's first request is lost, only the owner's timeout of five minutes ends the reservation. It starts again with each new owner.
The test's case with SIGKILL is expected to fail. Not yet tried: storing the sender's boot in the body's entry, so that the owner can abort the bodies of an ended boot.
