# Independent check of events and quotas

An independent tester (a model), which wrote none of the code, used [events](../docs/events.md) and [quotas](../docs/quotas.md) on local clusters of real processes.
It worked from the manual, with its own receivers and checker, and read the source for further cases. It began at 3fe6bfac6, and repeated the fault runs after the fixes.

## The promises

| Promise | How it was checked | Result |
| --- | --- | --- |
| Each acknowledged change has its event, and none is invented | The [fault runs](#fault-runs). Under the fleet load at 85% full, the keys that 41,000 events describe were compared with a listing | It held, except for E1 |
| A key's first deliveries are in order, and its sequencer increases | The fault runs, and a recreated bucket | It held |
| Only a trip's first and closing appends are events | Retries, empty and large appends, copies, uploads, restores, repeated deletes, and 2,723 expirations | It held |
| Nothing is lost below the backlog's limit | A receiver that answers 500 under the fleet load, and during crashes of each role | E7 |
| `EventsDropped` covers the key and the time of each dropped event | Fault runs with a limit of 3,000 | It held |
| Only a 2xx acknowledges | Nineteen receivers: interim responses, HTTP/1.0, endless bodies, garbage, redirects, silence | E1, E2 |
| Requests are signed, within 1 MiB, and HTTPS is verified | Each request's signature; expired, foreign, misnamed and client certificates, and a plain server | It held |
| An outage closes no trip | Outages of 17 s with `--close-after 8s`: a needed target killed or paused, all nodes paused or stopped, a partition, lost large packets. Also 45 s of 507 | It held, both for vehicles that retried and for silent ones |
| An idle trip is closed once, and promptly | The fault runs, and GC at its limit | 1 to 5 s late, except for E8 |
| The usage is exact when idle | After each fault run, after an upgrade with open uploads, and after a rebuild | It held |
| A quota is exceeded by at most one allowance per range | 24 writers of 64 KiB to 8 MiB, four ranges, with crashes, pauses and a partition | At most 3 of the permitted 4 MiB |
| Deletes and retries pass | The fault runs; retries of up to 8 MiB at a full quota; 6,000 deletes on a full cluster with a backlog | It held. Q2 is the retry of an append that was not stored |
| One vehicle cannot fill the cluster | Copies, forms, parts, bodies of undeclared size, empty objects, tiny appends | Q1, Q3 |
| Scoped credentials cannot read or change a notification configuration | With all six actions | It held |
| Bad input changes nothing, and keys stay text | About 80 configurations, URLs, names, sizes and prefixes; keys with control characters, `%`, `+`, markup and U+FFFE | E3 |
| Both features wait for the finalization of an upgrade | A real 0.3.0, upgraded node by node, with its trips and uploads | It held |

## Fault runs

Each run had four gateways, five or seven targets and three etcd members, and lasted about three minutes. Sixteen clients appended, closed, replaced and deleted 960 keys under three quotas, two of which were always nearly full.
Four more drove or abandoned trips in a bucket with `--close-after 10s`. Meanwhile owners, targets, controllers and etcd were killed, paused, stopped for nine tenths of the time, or cut off. The last three runs also had drains, and the last two 3% packet loss.
The receiver worked, answered 500, stalled, or stored a batch and closed without an answer. The checker reported a missing, an invented and a reordered event that were planted in a record.

| Run | Events | Violations |
| --- | --- | --- |
| Direct replication, ending with a merge and a rebuild | 77,580 | 0 |
| The same with a limit of 3,000 | 65,652, of which 27,708 were dropped | 0 |
| Relays, with a backlog during the splits | 59,949 | 0 |
| After the fixes, with the code 3+2, a merge and a rebuild | 59,658 | 0 |
| After the fixes, at 899fb1904, with relays and a limit of 3,000 | 58,847, of which 15,293 were dropped | 0 |

## Findings

| | Finding | State |
| --- | --- | --- |
| E7 | The backlog's size followed the free zones, which are always few because GC works on demand. At 55% full, events were dropped within 4 s, and the backlog stopped at 47,000 of 20 million | Fixed: 169,000 and no drop. At 88% full that cluster still drops, as the manual now says |
| E1 | A receiver that answered one POST twice thereby acknowledged the next batch, which it had refused | Fixed |
| E4 | `webhook remove`, followed at once by `add`, sent the discarded backlog to the new URL | Fixed |
| E8 | A crash of an idle owner forgot all counted time: 30 s became 50 s | Bounded: 90 s became 115 s, within the manual's 30 s more |
| E2, E3, E5, E6 | A status line without a reason was refused. The count `010` was octal. The example consumer listed a deleted bucket without end. `--replace` dropped the authorities | Fixed |
| Q1 | Append-only credentials filled a cluster in 37 s under a quota of 1,000 bytes, with empty trips that had 8 KB of headers | Fixed: 403 after 122 trips |
| Q2 | The reservation of a large append's half-open first attempt gave its retry a final 403 | Fixed: 503 |
| Q3 | Appends of one byte fill a cluster within a quota | [Fixed](quotas.md#small-appends) |

## Times

Each is one run on four cores of a heavily loaded machine.

| | Small | Large |
| --- | --- | --- |
| From a write to its event | 0.10 s at the median and 0.20 s at p99, at about 350 events per second | Not measured |
| Delivery of a backlog | | 565,000 events in 10 s from two ranges, at 4.5 µs of gateway CPU each |
| `usage` | 0.06 s | 0.6 s for 565,000 objects, and 1.8 s after all gateways crashed |
| `quota set` and `quota list` | 0.05 s to set the first | 0.09 s and 0.1 s with 10,000 quotas, of which 1,000 were tried and exact, also after a crash and a rebuild |

## Not checked

A network delay (the kernel had no `netem`), the status page in a browser, the dashboard, and a sustained 40,000 events per second.
