# `s5cmd sync --delete` empties its destination if the listing fails (a limit)

**Found by** an independent tester (a model) of plain use.

**Symptom.** With expired or revoked credentials, or a stopped gateway, it deleted all files of its mirror and exited with 0, in 9 of 9 runs. The bucket was unchanged.

**Cause.** s5cmd takes a failed listing for an empty one, except after `AccessDenied`. `--exit-on-error` helped with the credentials, but not with the gateway.

**Not fixed.** No server can answer for a refused connection. The other two codes are those of S3, and SDKs refresh credentials by `ExpiredToken`.

**Test.** `test_s5cmd_keeps_its_mirror_if_the_listing_fails` is the expected failure.
