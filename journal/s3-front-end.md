# S3 front end

## Slow clients

Body memory must be bounded, but a plain budget lets clients that never send or read hold all of it.

| Option | Result |
| --- | --- |
| A budget and the 30 s stall timeout | `test_stalled_clients_do_not_starve_others` (300 stalled transfers) took 57 s: the healthy GET got 503 until the timeout |
| The same, evicting the longest-stalled request when the budget is exhausted (chosen) | The same test takes 2.1 s |

Each figure is one run. Small and large bodies have separate budgets, because fast large transfers are never evicted and
would otherwise refuse appends. Eviction destroys the suspended socket task, so a request needs no second task or timer.

A 2 GiB PUT followed by a GET through each of two gateways raised their peak resident memory by 9.5 and 12.7 MiB.

## Credentials

Two million vehicles rule out stored credentials, so the secret is an HMAC of the id and the scope. The token needs no
MAC of its own: changing it changes the secret, and the request signature fails. The expiration time is in the id, so a
revocation needs only the id and can be pruned later. Added keys are derived from the cluster secret; encrypting them
under it was considered, and would protect no more. Signing keys are cached in a small direct-mapped table, since a miss
costs only five HMACs. None of these alternatives was measured.

## Unknown subresources

A list of unimplemented subresources would go stale, and an unlisted one turns `DELETE /bucket?feature` into
DeleteBucket. So every unknown parameter without a value gets 501.

## CPU of LIST

In a profile of 1,000-key pages at 32 connections, allocation was 23% of the gateway's samples and ETag formatting 11%.
The guess was that writing ETags straight into the response (e371596) would recover much of that. It did not. Gateway
CPU per page in alternating runs, on a machine with a load average of 60:

| Version | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Temporary string | 1,581 µs | 1,438 µs | 1,681 µs |
| In place | 1,546 µs | 1,496 µs | 1,589 µs |

a0947ca removed it. Not tried: a packed page, or an arena, instead of several protobuf allocations per entry.

## Fuzzing

45 to 60 s per fuzzer under ASan and UBSan, 0.5 to 6 million inputs each, found no memory error and one inconsistency:
an HTTP head whose first byte is not a letter was accepted in one read and refused in several.
