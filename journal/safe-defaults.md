# Safe defaults

Following the manual of 0.1.0 gave plaintext between nodes and an open etcd, and several failures of the host or the control
plane were silent. Unless an entry says otherwise, only the chosen option was built.

## Revocations

They existed only in etcd, so a rebuild followed by `key enable` revived a stolen vehicle's credentials.

| Option | Verdict |
| --- | --- |
| One list in the catalog's definition | Rejected: a record holds about 3,000 ids |
| Let the rebuild read them from the zones | Unnecessary: every key is disabled until `key enable`, when the cluster already serves |
| One empty object per revocation under bucket id 0, merged with etcd as a set union | Chosen. The union needs no order between the copies, and also carries 0.1.0's revocations over |

The rebuild took those objects for a bucket without a definition, so it now skips that id.

## Changing the cluster secret

A change stalled appends for 66 s, and changed the secrets of added keys. A client now sends a proof for each of two secrets, so
two rounds of restarts suffice; accepting two but sending one needs three. For the keys, a separate derivation secret was
simpler, but forgetting it would invalidate a fleet, and it could never be changed. So each key's secret is stored wrapped under
each cluster secret.

## HAProxy

The first guess was one fault: HAProxy closes a client's connection if the response ends before the request. With boto3 the symptom
was different. Requests that followed a refused PUT, on 0.1.0:

| Refused PUT | With `Expect: 100-continue` | Without |
| --- | --- | --- |
| 64 KiB | 4 of 4 hung until the read timeout | 4 of 4 succeeded |
| 4 MiB | 4 of 4 hung | 4 of 4 succeeded |

The likely cause is that HAProxy drops `Connection: close`, and botocore misparses the next response on that connection. Sending
`100 Continue` first would make a client upload 5 GiB to learn of a 403. Instead such a refusal has no `Content-Length`, so a proxy
must close too. A refusal of a small body that is already on its way waits up to 2 s for it.

## Host resources

| Resource | Failure | Now |
| --- | --- | --- |
| Standard error | A full pipe froze the event loop | A writer thread; dropped lines raise an alert. spdlog's asynchronous logger was not used, because it joins its thread at exit |
| Descriptors 0 to 2 | If closed, a socket or a drive could take the number and receive the log | Opened on `/dev/null` |
| The access log's disk | Write errors were not counted, and a file size limit killed the process | Counted |
| Open files | Clients could take the descriptors that reconnecting to a target needs | Clients get seven eighths |
| `vmsplice`, pipe buffers | Every large append failed | Copies, with an alert |
| Threads | A name lookup without one aborted | It runs on the loop, with an alert |
| Wall clock | A gateway with a clock far ahead would expire everything | Expiration uses the earlier of its time and the controller's. A clock that is far behind still dates its writes too early, which only the alert reveals |
| Certificates | Silent expiration | An alert 14 days before |
| Memory, epoll watches | The process ends | Unchanged: that is a failover |

## The status

A fill of 99% at 83% is 83% x 6/5: one of six targets leaves the capacity before the ranges report its replicas as missing. Pausing a
target at 56.4% showed 67.7%. The first fix scaled the reports that predate the current map, passed its unit test, and still showed 67.7% on real
processes, because the map changed up to a tick later than the target's state. The second bounded the fill by live plus missing bytes whenever a target
was down, which understated it for an empty target. The bound now applies until the reports are current, and covers a new controller too.

Separately, a recovering range reports no objects, and the children of a split each report their parent's data.
The controller now holds each key interval's last exact figures until its ranges are exact again. Dividing a parent's figures
between its children was rejected, because one exact child of an uneven split would still overshoot.

## Procedures tried on a local cluster

| Procedure | Result |
| --- | --- |
| A backlog of 16 MiB over a 60 ms round trip, one run each | 35.5 s in appends of 64 KiB, 2.0 s in appends of 4 MiB |
| Searching the drive files for a deleted object of 8 MiB | 99.7% remained after 35 s, although its zones were free; 6% after 32 MiB of further writes |
| Upgrade from 0.1.0, then a rebuild | Healthy after 1.8 s. A revocation from 0.1.0 survived both |
| 28 variants of the configuration file, 22 of the key and certificate | None was misread. Nine invalid ones were refused |
