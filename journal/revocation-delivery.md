# How a revocation reaches every thread

**Problem.** [Three faults](bugs/revocation-misses-a-gateway.md) each kept a revocation from a thread that still served. The rule is that a thread that can reach a node with a newer revocation
does not serve with the older one. But reads must continue while etcd has no majority, so the cache cannot simply expire.

The options were compared by reading, and only the chosen ones were built.

## Without etcd

| Option | Against |
| --- | --- |
| Refuse requests when the cache is old | An outage of etcd stops all reads |
| A version in the heartbeat's reply, and 503 when behind | It needs an active controller, so it fails if etcd loses its majority just after the revocation, or the gateway lacks the controller too. One revocation takes the gateway out of service |
| A version in each forwarded request | Bytes and a comparison on the path of every append. It misses the requests for the gateway's own ranges, and `AssumeRole` |
| **Fetch the change log from other nodes while etcd is silent** | One call per gateway and controller, twice a second, from each gateway that lacks etcd |

The log is at most 6 KB, and is sent only if it differs. A revocation is final, so one from any node may be applied. Keys are not relayed, because a key becomes valid only after the drives have confirmed etcd.
The peers are the owners of ranges, because a request that the gateway does not serve itself depends on one of them, and the controllers, which cover a cluster of one gateway.
I first assumed that a gateway that reaches none of these reads nothing, so that its cache could stay current. That [was wrong](bugs/unanswered-round-counts-as-check.md): the partition ends.

A peer's log counts only if it continues the applied one, or has a higher version than any so far. The first design compared only etcd's revisions. A rebuilt etcd starts again at low ones, so a peer that had
missed the rebuild would have looked newer. The version therefore starts with the catalog version of the last rebuild.

## After a pause

A request needs a check that started within 2 s. A check succeeds when etcd answers, or when some peer has answered, the others have had 300 ms, and no answer names a newer log. The commands wait 2 s for each gateway that does not confirm, so a gateway that was paused during that wait checks before it serves.

- The peers may have been paused too, as on one host, and the first call to etcd may be slow. So once a check has expired, only four rounds of peers renew it. Without etcd, a resumed gateway thus holds its requests for 1.5 to 1.8 s.
- The event loop's time is read once per iteration, and a pause of a busy gateway begins inside one. The age is therefore measured with the real clock.

## With a stuck thread

| Option | Against |
| --- | --- |
| A thread of its own for the loader | If that one is stuck, the whole gateway refuses requests |
| A loader in each thread | etcd's load grows with the threads, and each reads up to 360,000 revocations |
| **A turn that any thread takes after 1 s, with shared progress** | A thread that resumes holds old keys, so each step of a load is fenced by the turn's term |

## Cost

- Each request reads the clock once more. None waits unless its gateway was paused for over 1.5 s, has missed over 128 changes, or lacks both etcd and a prompt peer.
- Each controller polls one more key of etcd twice a second.
- Each revocation's command calls every gateway, and takes 2 to 2.5 s longer if one does not answer or is down.
- The call to the peers is a new message, so it needs cluster version 3. Until an upgrade from 0.4.0 is finalized, a gateway without etcd keeps its copy.
