# The example reader failed when one gateway died

**Found by** an independent tester (a model) of the connectors, with one dead `--endpoint` of three, and with a gateway that was killed behind HAProxy during a download.

**Cause.** Each range was bound to one endpoint, and boto3's retries neither change the endpoint nor cover the reading of a body.

**Fix.** The reader retries the HEAD and each whole range itself, and avoids an endpoint for 30 s after a connection error or timeout.
Its read timeout is 6 s, so that a paused gateway costs less than 10 s too.

**Test.** `test_reader_survives_gateway_failure` in `tests/integration/test_example_faults.py`.
