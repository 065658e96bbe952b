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

Only an appended object's deletion used to be remembered, so a PUT before or after the deletion let a vehicle's late retry
recreate the trip. Remembering every deletion would keep 3.5 billion entries at 40,000 deletes per second. Instead an
object inherits one flag from the trip or the deletion that it replaces, which costs a new key a second index lookup.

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

## Conformance

ceph/s3-tests was read, not run: about 300 cases of the supported operations were compared with the handlers, and the
doubtful ones were tried with boto3 (`test_s3_compatibility.py`). Six cases differed and were fixed: a malformed
checksum (three), a negative presigned lifetime, a part listed twice, and `x-amz-delete-marker` on 404. These follow the
suite; Amazon S3's own answers were not checked. These still differ:

| Cases | Why |
| --- | --- |
| Two that read or set a private ACL; those for CORS and presigned GETs, whose setup is `public-read`; form uploads | Not implemented: 501 |
| Anonymous ListBuckets | Every request needs a signature |
| Two lifecycle filters with several conditions and no `And`; five for Ceph's unordered listing and usage | The suite marks them as failing on Amazon S3 |
| Non-ASCII metadata; a key with a C1 control character | Both are stored as sent. The suite marks them as failing on Ceph |
| Two that expect a part's ETag from GET with `partNumber` | Later versions of the suite reportedly expect the object's ETag |

A second reading, of a later version, covered multipart uploads, copies, checksums, object attributes, conditional
requests, CORS, atomicity and most of `test_headers.py`, and about 50 doubtful requests were tried with boto3. It found
no new difference outside ACL and SigV2 cases. Comparing the handlers with S3 found two that the suite does not test: a
full-object checksum got `BadDigest` if the parts had none, and copies and completions lacked `x-amz-expiration`.

### Re-enactment

A third reading covered all of `test_s3.py` (722 KB), `test_headers.py` and the fixtures, and three newer cases. Cases
that need versioning, ACLs, policies, encryption, object lock, a second account, storage classes, logging or Ceph's
extensions were set aside. Each of the other 354 was written anew with boto3, with the suite's cleanup after it, and run
against a local cluster with 10 s lifecycle days. This is not a run of the suite: a misread case would go unnoticed.

| Group | Cases | Pass |
| --- | --- | --- |
| Signed with SigV4 | 304 | 293; 292 over TLS |
| Forms signed with SigV2 | 29 | 12, only because they expect status 400. Signed with SigV4, all 29 pass |
| Requests signed with SigV2 | 21 | 0 |

| The 11 failures with SigV4 | Why they stay |
| --- | --- |
| Five that remove `Authorization` or `Content-Length`; a sixth over TLS | boto3 sends a valid request anyway, so no server can pass them |
| Anonymous ListBuckets; two lifecycle filters without `And` | The suite marks them as failing on Amazon S3 |
| Non-ASCII metadata; a key with a C1 control character | The suite marks them as failing on Ceph |
| GetObjectTorrent | 501, like every unimplemented subresource |

Two passes assume the newer expectation that GET with `partNumber` returns the object's ETag, which SeaweedFS's pull
request 7622 shows; the version that was read expects the part's. With `awscrt` installed, five more cases failed
inside the client, which is why a first run passed 288.

### Signature V2

It would gain up to 38 cases, and boto3's default presigning. It was not built. SigV2 uses the long-lived secret itself,
and signs neither the body, the host, most query parameters nor `x-zonestore-final`, so it cannot be on by default.
Behind a switch it would be a second authentication path, for clients that need one setting to use SigV4.

## Form uploads

A form does not declare its file's size, and browsers send further fields after the file, such as the submit button.

| Option | Problem |
| --- | --- |
| Derive the size from Content-Length | Wrong if any field follows the file |
| Buffer the file | A limit of a few MiB |
| Read one staging piece ahead, and report the size seen so far (chosen) | Two more copies of each byte |

The writer only asks whether more than one piece remains, so it needed no change. The fields are parsed once, from the
first 20 KiB; parsing after each packet would be quadratic before authentication. A 1 GiB form from curl took 5.5 s on a
loaded machine and raised the gateway's peak resident memory by 7.5 MiB (one run). Chromium's forms were accepted. The
fuzzer ran 1.4 million inputs in 90 s without a failure.

## CPU per request

Shares of one gateway thread's samples, with all ranges local and the access log on. One profile each:

| | HEAD | 4 KiB GET | `fleet` |
| --- | --- | --- | --- |
| Kernel | 46% | 39% | 45% |
| SigV4, without the SHA-256 in libcrypto | 3.0% | 2.2% | 1.2% |
| Parsing the head and the target | 2.8% | 2.1% | 1.2% |
| Common response headers and the response head | 2.3% | 2.2% | 1.1% |
| Access log | 2.2% | 1.7% | 0.8% |

Caching the peer address removed a system call per logged request. Copying unescaped text in runs took percent-encoding
and decoding from 1.3% to 0.7% of a HEAD. No other front-end function reaches 2%.

## Work before authentication

| Unsigned or wrongly signed request | Before | After |
| --- | --- | --- |
| `Origin` header and an unknown bucket | 4 etcd reads | None: CORS uses only the cache |
| 4,000 signed header names and 2,600 headers | 24.6 ms of CPU | 0.2 ms: at most 512 of each |
| 7,900 query parameters | 1.4 ms | Unchanged |

## Operations outside the main job

`bench/s3_features.py` gave these with boto3, two gateways and memory drives, at a load average of 25 to 60 on 32 cores.
Each is one run. Latency includes the client, and gateway CPU includes background work.

| Operation | Median latency | Gateway CPU |
| --- | --- | --- |
| Append of 1 byte, 1 MiB, 100 MiB | 2.4, 7.2, 293 ms | 0.39, 2.8, 227 ms |
| 100,000 appends of 1 KiB to one object, by fifths | 2.7, 2.8, 3.0, 2.7, 2.3 ms | 0.42, 0.42, 0.44, 0.41, 0.34 ms |
| DeleteObjects of 1,000 keys | 35 ms | 27 ms |
| LIST of a million keys with a delimiter | 13 ms | 6 ms |
| LIST after deleting them | 7 ms | 5 ms |
| 3,000 CreateBucket, then DeleteBucket, 8 clients | 21 and 74 ms (337 and 105 per second) | 1.6 and 3.4 ms |

Completing 10,000 parts took 380 ms and 120 ms of CPU, in a build without the minimum part size. Every gateway thread
rereads all buckets every 2 s; with 3,000 buckets an idle thread uses 1% of a core.

UploadPartCopy listed all parts to find the checksum algorithm: 21 ms of CPU near part 10,000, now 0.85 ms.
CopyObject recomputed an MD5 that the source already had. Reusing it cut the CPU for 1 GiB from 3.6, 3.7 and 3.5 s to 2.0,
1.4 and 1.8 s in alternating runs. Latency did not clearly change: 2.8, 2.8 and 4.5 s against 3.2, 2.5 and 3.0 s.

### Overwrites of one key

A key's lock was held until commit, so one key took one PUT per log round. An unconditional PUT needs only the version
that it replaces, so it now releases the lock at submission and leaves that version for the next holder. Any other
mutation first waits for the commit. PUTs of 4 KiB per second from 64 clients, in alternating runs on a busy shared disk:

| Drives | Lock held until commit | Pipelined |
| --- | --- | --- |
| File | 210, 210, 240 | 3,200, 3,200, 4,100 |
| Memory | 2,800, 3,100, 3,000 | 3,900, 2,900, 3,800 |

With a quieter disk, one run of the old code reached 880. The Python client probably limits the higher figures.
Acknowledging superseded PUTs without writing them was not built: an acknowledgement would no longer mean three copies.
Omitting the wait fails 23 of 100 simulator seeds, and omitting the uncommitted version fails 13.

### LIST after deleting trips

The first measurement deleted plain objects and showed nothing. A deleted trip stays in the index for a day, and a LIST
over a million of them blocked the owner's thread. It now continues in a new request after 4,096. One run each:

| Version | Median LIST | Slowest concurrent health check |
| --- | --- | --- |
| One scan per range | 61 to 83 ms | 55 ms |
| Bounded scans (chosen) | 150 ms | 7 ms |

The LIST is still linear in the day's deletions, and so is DeleteBucket's check, which continues in the same way at the
cost of one log record per request. Keeping deletion times in an index section of their own would remove both; that was
not built.
