# An abandoned PUT or DELETE executed if its close directly followed it

**Found in** [the project's own analysis](../late-mutations.md). Independent testers (models) reproduced it: while a target was paused, PUTs of
1.5 to 5 MB whose clients had timed out replaced later PUTs (up to 7 of 8 keys), and a paused HAProxy forwarded an old PUT and DELETE.

**Cause.** A close within 0.3 s of the request's last byte counted as a half-close. But a close queues behind the bytes that nobody has read,
so it directly follows them however long ago the client gave up.

## Options

| Option | Result |
| --- | --- |
| Measure the 0.3 s from the first byte | Not built. It misses shorter timeouts, and a proxy that sends request and close together |
| Send a byte, and see whether the peer resets | Not built. HAProxy passes a client's close on as a half-close |
| Every close or half-close abandons the request | Chosen. It needs no threshold |

Four further changes make sure that the close is seen before the commit:

- The check asks the kernel, because the event loop may not have the event yet.
- After the last byte of a body that took over 0.5 s, the gateway waits 0.3 s ([at first less](late-body-shortens-close-wait.md)). A proxy sends the close in a
  separate system call, and TCP may retransmit it a round trip later.
- The existing wait of 0.3 s for a request with an unusual signing time now also covers a connection's first request.
- With all of that, 2 of 10 abandoned PUTs still executed behind nginx 1.22, which does not pass on a close that arrives while it streams a body.
  Its configuration now buffers the bodies that can replace an object, which gave 0 of 10. Parts stay streamed, as [appends did at first](nginx-executes-abandoned-append.md).

A gateway ignores the close while it is reading the body, so that a truncated one still gets `IncompleteBody`. A form upload therefore reads
its request to the end before it commits.

**Cost.** A client that half-closes gets 503 for mutations. Each check is one `poll` call. Slow uploads take 0.3 s longer. A presigned
or wrongly dated mutation on a new connection waits 0.3 s.

**Tests.** `test_abandoned_large_puts_do_not_execute` and `test_paused_proxy_does_not_forward_abandoned_mutations` in
`tests/fault/test_proxy_faults.py`. `test_paused_owner_executes_only_mutations_whose_clients_wait` demanded that a half-closed PUT execute,
which cannot be told from an abandoned one. It now expects 503 for that PUT, and 200 for one whose connection stays open.

## A withheld close

A relay can deliver a request late and withhold its close. The gateway then receives the same bytes at the same times as from a waiting client
whose clock is behind by the delay, or that uses a presigned URL. Those must succeed, so no rule at the gateway refuses the one and accepts the other at their first attempt.
The [signing times per key](delayed-first-append.md) that protect first appends seemed not to carry over: a key's PUTs come from clients with
different clocks, so a client that does not sign again would be locked out, and every deleted key would need a tombstone.

That was a wrong guess. A refusal need not lock anyone out, because only a live client retries, and those tombstones need only 30 minutes. Version 0.4.0 stores a [mark for each key](../key-marks.md), and refuses such a request once.
The tests are `test_request_whose_close_a_relay_withholds_does_not_execute`, `tests/fault/test_key_marks.py` and the simulator's `KeyMarkTest`. A late request that undoes nothing may now execute, so the tests
above delete their keys first. What no server can recognize is a [limit](../../docs/promises.md#unknown-outcomes).

An owner whose clock stopped needed [another fix](suspended-owner-executes-late-mutation.md).
