# The HTTP server accepted requests that RFC 9112 forbids

**Found by** a review (a model) of the code against external specifications, and confirmed on the health path.

**Symptom.** A request without `Host`, or with two, got 200. After `Transfer-Encoding: identity`, the body's bytes ran as the next request. Above `max_connections`, the 503 for a HEAD had a body.

**Why it matters.** A proxy may select the other `Host`, which names another bucket with virtual-hosted addressing, or find another end of the body. No such exploit was shown: the documented proxies were not tried with these requests, and each request needs its own signature.

**Cause.** The parser followed Boost.Beast, with which its test compares it, and which leaves these checks to the application. The refusal for overload discarded the request's method.

**Fix.** These requests get 400, and their connection closes. HTTP/1.0 may still omit `Host`, as HAProxy's health check does. A coding before a final `chunked` gets 501, as before.

**Tests.** `HttpServerTest.RejectsInvalidRequests` and `RefusesConnectionsAboveLimit`.
