# Behind nginx, an HTTP/1.0 client took an aborted follow or a failed copy for a success

**Found by** an independent tester (a model) of the clients. `curl --http1.0 --fail` exited with 0 after a followed trip was deleted, and after a copy failed late, in 4 of 4 runs.

**Cause.** A body of unknown length ends with its connection in HTTP/1.0, so the gateway streams neither to such a client. It tested the version of its own connection, and nginx always uses HTTP/1.1.

**Fix.** The documented configuration passes the client's version on in the standard header `Via`, and a gateway treats a request as HTTP/1.0 if any hop used that.
Refusing HTTP/1.0 in nginx would have broken the requests that work. The header needs no trusted proxy, because it only withholds a stream from its sender.

A slow listing still sends its status early to such a client. It would otherwise exceed the proxy's timeout, and an aborted listing is not well-formed XML.

**Test.** `test_http_1_0_follower_is_refused_through_a_proxy`.
