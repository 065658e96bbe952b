# nginx executed a mutation twice when a gateway died

**Found by** an independent tester (a model) of the connectors. After a gateway's crash, a stored conditional PUT got 412, and one DELETE
removed two successive objects of a key.

**Cause.** nginx regards PUT and DELETE as idempotent. With its default `proxy_next_upstream error timeout` it sends them to the next gateway.

**Fix.** `proxy_next_upstream off`. nginx cannot restrict the repetition to failed connection attempts for these methods, so those now
reach the client as 502 too, which SDKs retry. Recognizing the second copy by its signature was rejected without building it: an SDK's
retry within one second, and each use of a presigned URL, have the same signature.

**Test.** `test_request_of_killed_gateway_is_not_sent_again` in `tests/fault/test_proxy_faults.py`. It fails without the directive.
Its set-up once timed out: nginx had sent the request, but the socket had no unread bytes. The gateway had probably read it before SIGSTOP
took effect, so the test now waits until every thread has stopped.
