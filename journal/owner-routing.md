# Requests at their owner's thread

## Problem

With random routing nearly every append crosses from the thread that received it to the thread that owns its key. On separate machines, that is one of the
5.5 chunks that leave a gateway per append. `x-zonestore-owner` named only the owner's process, in which a connection belongs to any of 8 threads, and no documented
proxy or client followed it. A prototype saved 10% of the CPU by reaching the process, and 18% by reaching the thread.

## Reaching the thread

| Option | Outcome |
| --- | --- |
| Move a connection to the thread that owns its request's key | Not built. It suits a connection that carries one trip. A proxy's pooled connections carry all trips, so 7 of 8 requests would move theirs: two `epoll_ctl` calls and a wake-up, against the two wake-ups of the hop that it replaces. The TLS session, the read buffer, the connection limit and the arrival times that refuse late requests would all have to move with it |
| **A port per thread** | Built. It is a second listener of the thread's HTTP server, so TLS, limits and late-request checks are those of the shared port. The kernel does the dispatch |

The ports exist only with `s3_thread_port`. The manual of 0.3.0 opens only port 9000, and its clients may follow the header, so naming other ports by default would break them.
The controller derives each route's address from the gateway's first port and the thread's index. Under a controller of 0.3.0, the header names the shared port.

## HAProxy

It learns each trip's owner from the responses, so SDKs need no change.

- **Only appends are routed.** A gateway reads from the targets whichever thread owns the key, and the readers of a popular trip, or the parts of an upload, are better spread.
- **A request clears its entry, and only a 200 sets it.** Otherwise every retry would go to a paused owner until its health check fails, after about 5 s, and a 503 from another gateway could name it again.
- **`option redispatch 1`.** By default HAProxy repeats a refused connection to a server that `use-server` chose, with pauses, and tries another only at the last attempt.
- **One list of servers.** A stick table holds only numbers. The prototype therefore had a map file and a `use-server` rule per gateway, which would be 384 of each in production.
  Now the table holds the CRC of the server's name, and a map that the responses fill translates it back.
- **A thread's server tracks its gateway's health check,** and has weight 0. So the checks are as many as before.
- **The key is a 32-bit hash** of the host and the path. Among 2 million trips, about 1 in 2,000 shares an entry, and loses only the saved hop.

HAProxy 2.6 with 48 gateways of 8 threads, against a stub that names an owner for each path, with empty bodies, on a loaded machine:

| | Appends at their owner | Proxy's memory | Proxy's µs per request |
| --- | --- | --- | --- |
| Without the routing rules | | 18 MB | 23, 27 |
| 96,000 trips: first append; second | 0; 96,000 of 96,000 | 37 MB | 33; 55 |
| 2,016,000 trips: first append; second, for a sample | 0; 96,000 of 96,000 | 368 MB | 44; 70 |

So routing moves some cost to the proxy, which also keeps a pool for each thread. nginx has no table that responses can write, so it still routes randomly.

## Clients

The example uploader follows the header only with `--follow-owner`: behind a load balancer the header names a private address, to which a vehicle must not send its recording.
The generator follows it to any port of a host in its `--endpoints`, so it drives both versions.
