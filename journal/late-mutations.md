# Mutations that execute late

## Problem

Targets fenced a paused *owner*, but nothing fenced a paused *forwarder*. A client timed out on a stopped gateway, repeated its
request elsewhere and continued. After SIGCONT the gateway read the old request from its socket and forwarded it: an old PUT
brought a deleted object back, and an old DELETE removed a newer PUT. All three checkers accepted that, because they let an
attempt of unknown outcome take effect at any later time.

A request can wait in six places: the accept queue, the socket buffer, the gateway's own queues, the connection to the owner, the
owner's socket buffer, and the owner's queues.

## Options

| Option | Result |
| --- | --- |
| Close every connection after a stall | Not built. A false suspicion would cause 15,000 TLS handshakes, which take 7 to 43 s of CPU ([overload.md](overload.md)) |
| Refuse the next mutation on every connection that predates the stall | Not built. An idle connection would get its 503 up to two minutes later |
| Refuse a mutation whose connection is closed | Not built in this form. A half-close looks the same, and a proxy may keep the connection open |
| Incarnations that only the controller revokes | Built, and kept for a gateway whose clock stopped. Alone it misses pauses under 1.2 s, an etcd outage, and a cut link between two gateways |
| A deadline from the wall clock | Not built. A skew equal to the delay would let a late request execute |
| A deadline on the owner's monotonic clock, after which the owner drops the request | Not built. On a saturated link every payload would be transferred and then dropped |
| The same deadline, after which the owner *asks the sender* | Chosen. A late request costs one small RPC and keeps its position, so the deadline can be short (250 ms) |

## The design

- **Which input predates a stall.** After a stall the HTTP server asks the kernel for the unread byte count of each connection,
  and backdates exactly those bytes. The listener does the same for each connection that it accepts, with the time at which its
  queue was last empty. Requests on other connections, and later requests on the same one, are unaffected.
- **Two thresholds.** A stall of 0.8 s refuses every earlier mutation. A shorter one refuses only those whose client has closed
  the connection, so a host that is short of CPU causes no errors.
- **Close or half-close.** A client that half-closes does so directly after its request; one that timed out does so later. A
  close counts as a timeout if it follows the last byte by 0.3 s. My first rule used the request's age instead, which would have
  refused every long CopyObject on a half-closed connection.
- **The owner's clock.** Each reply carries it, so the sender has a lower and an upper bound without synchronization. The lower
  bound goes into the next request. A reading above the upper bound tells a suspended virtual machine that its own clock stopped.
- **Isolation without a controller.** Missing heartbeat replies alone do not count, or a controller outage would refuse writes.
  A thread is isolated if a forwarded request is unanswered and it hears from no owner and no controller.

## A partition between the client and its gateway

I first listed this case as unrecognizable. The audit on 20 machines then hit it: after a partition of 5 s that cut off only the clients,
TCP retransmitted four PUTs whose sockets had been closed 5.5 s earlier, and they replaced newer data. The gateway had noticed nothing,
and the close looked like a half-close.

Two signs together mark such a request: its connection was idle, and its age by `x-amz-date` differs by 1.1 s from what is usual for that
connection. The gateway then waits 0.3 s, and refuses the request if the connection has closed. A wrong client clock or a presigned URL
therefore costs only that wait. Refusing by the signing time alone would have locked out both.
A [later fix](bugs/busy-proxy-skips-close-wait.md) stopped trusting a connection's usual age, and a proxy's idle time.

## What no gateway can see

Since 0.4.0, the [key's mark](key-marks.md) decides which requests wait.

[Later work](bugs/late-mutation-behind-its-close.md) removed the rule of 0.3 s for half-closes, and both cases below.

A request that a proxy holds, and then sends on a new connection, arrives like a new one from a client whose clock is behind. So does the end of a large body whose client timed out
while the gateway was not reading, because the close then directly follows the last byte.

The simulator's clients used to cancel the gateway's task at their timeout, which real clients cannot do. They now only close.
