# A gateway without etcd, after a pause, or with a stuck thread served revoked credentials

**Found by** three independent testers (models) of 0.4.0. The manual admitted the first case.

| Trigger | Symptom |
| --- | --- |
| A gateway reaches every node except etcd | 30 s after `key remove`, the key's DELETE got 204. The command printed nothing |
| A gateway is paused during `credential revoke` | After the pause, all eight queued GETs got an object that was written after the revocation. An `AssumeRole` returned credentials that were already invalid |
| Thread 0 of a gateway is stuck | Its other threads accepted a removed key for as long as that lasted |

**Cause.** Revocations had one path, from etcd to thread 0, and requests used the cache at any age.

**Fix.** Any thread polls etcd in turn. While etcd is silent, that thread asks the controllers and the other gateways for the change log. A request is authenticated only if such a check has started within 2 s,
and the cache is not known to lack revocations. [The design](../revocation-delivery.md) has the options and the costs.

**The same mistake elsewhere.**

- A follower of a live trip checked its credentials against the old cache after a pause. It now waits for the check too.
- A gateway that had missed more than the 128 changes of the log kept serving while it read all revocations. It now holds its requests.
- A gateway that knew of a new key, but had not loaded it, answered 403, which no SDK retries. It now answers 503.
- Only `revoke --session-name` waited for the gateways. All three commands do now.

**Tests.** `KeyLoaderTest`, and `tests/fault/test_revocation_faults.py`.
