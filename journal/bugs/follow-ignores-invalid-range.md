# A following GET ignored a malformed Range

**Found by** an independent tester (a model) of the clients. `bytes=5-6,8-`, `bytes=5` and `bytes=7-5` got 200 and the trip from offset 0, so a resuming client that did not check for 206 repeated bytes.

**Cause.** The handler treated a header that it could not parse as absent, as an ordinary GET must. The manual promises 400 for a follower.

**Fix.** Any `Range` other than `bytes=N-` gets 400.

**Test.** `test_invalid_requests_are_refused`.
