# Review of changes to the fault tests

A failing fault test may be changed only if the test is wrong, and its replacement must be as strict. This review, made
independently of the changes, covers the history of `tests/simulation` and `tests/fault` up to e25b310, and the changes that
[simulation.md](simulation.md) and [fault-tests.md](fault-tests.md) describe. Where a seed count is given, the change was
reverted and those seeds were run. The other verdicts come from reading the code.

## Too lenient, and tightened

| Change | Finding | Now |
| --- | --- | --- |
| After a target is lost, delete down to 1/16 of the capacity instead of 1/5 | It hid a bug: 1 of 4,000 seeds (2827) never repaired a cluster that was 23% full. Idle GC settled at the throttle watermark, and repair needed one zone more | Reverted. Repair takes that zone after 5 s |
| Replace a lost target whenever a second target was damaged | No run then combined a permanent loss with other damage, although only 2 of 1,500 seeds need the replacement | It is replaced only after recovery has waited for 7 s |
| The leak check skips failed drives | Every injected drive failure ends with a restart, so a drive that is still failed is a bug. Two such bugs were fixed later | Reverted |
| A stale drive whose superblock was damaged may be erased | Right, but every wipe or rollback set the same flag for the rest of the run, and so excused later resets | Replacing the content clears the flag |
| The overwrite scenario at 85% writes 15% of the capacity instead of 30% | Not recorded in the journal, and not needed: no PUT of the 30% is refused | Reverted |

## Less strict, because of a limit of the product

| Change | Finding |
| --- | --- |
| That scenario allows 20% of GC's bytes to cross the network instead of 10% | Not recorded in the journal. The share was 16%, so it hid a missed target. d02ae39 restored the limit |
| The test of a lost domain at 85% writes a tenth of the data instead of half | The test was right: ingest stopped. d02ae39 changed the product, and the test is no longer an expected failure. It still writes only a tenth; the simulated scenario writes 30% of the capacity |
| A reset may leave two copies of a chunk that GC moved while a target was lost | If that target returns, its intact copy is reset before repair has made a third. The checker also believes the log's record of such a move, even after repair |
| Gateway faults at 85% use a closed loop instead of 200 appends/s | A rate above the machine's capacity was wrong. But a closed loop builds no backlog, so it cannot show the known waits beyond 10 s |
| Recovery waits with one torn replica, one wiped and one on a lost target | Waiting is right: the tear could be bit rot, and the silence a partition. But two failures and a power loss then need an operator, which docs/promises.md now states |
| At most four zones go offline per run | Without the bound, none of 1,500 seeds failed for that reason. The failure that prompted it is real but rare: a full cluster that loses a reserve refuses deletes. Now in docs/promises.md |
| A snapshot is retaken after each rebuild; no bucket changes run while etcd is lost | Both avoid real limits, which docs/rebuild.md states |

## The test was wrong, or the change loses nothing

| Change | Reason |
| --- | --- |
| A conditional DELETE of a missing key succeeds | The model follows the documented behaviour. Amazon S3 documents 404 when a concurrent delete wins |
| Bounded searches precede the exact linearizability search | Any linearization that they find is valid, and only the exact search reports a violation |
| At most three pending writes per key, and 12 in all | Less concurrency, but the planted `unlock_before_commit` is still detected |
| Uploads are aborted before writes must resume | Their parts are live data |
| Index blocks hold at least eight keys | No configuration file can set the smaller size |
| Two more targets stop only with five healthy domains, and after heartbeats and a scrub | Otherwise three failures overlap. Clusters with exactly five domains are now covered too |
| Records that may be dead need three copies only during the first 90 s of the wait | Enforced, it fails 2 of 4,000 seeds. The checker cannot tell whether those records are live, and neither did this review. Live chunks are always enforced |
| The run waits 20 s before it replaces etcd | A TCP request of a stopped process cannot reach a later one |
| The run undrains after restoring a snapshot; a foreign drive is not rolled back | The schedule had undone the operator's action |
| The run waits until no root lists a damaged replica | Seed 503 stopped two targets 2 s after a scrub had found bit rot in the third replica: three failures |
| Objects are read again before the deletes that make space for repair | The limit on the kept bytes is unchanged |
| Zones on a foreign drive count as no copy | Stricter |
| Bucket requests were disabled after a restore | It hid a bug, and was reverted with the fix in 493238b |

## Changed by this review

In seed 548, GC moved a chunk from two intact copies to two others. The checker counts the destroyed third copy, but that
one shared a failure domain with a new copy, so the reset was reported. Two copies now suffice if GC omitted a replica and a
fault had damaged one of the victim's. A second author read the change and accepted it. It is slightly wider than needed,
because the damage need not be in the chunk that is checked.

`regression_seeds.txt` is weaker than it looks: a change to the code changes a seed's schedule. Seed 2827 passed a few
commits later without its fix, so the fix was verified at the commit where it failed.

## A wrong answer found by the reruns

Seed 2697 was not linearizable. A client began a multipart upload, and the bucket was deleted and recreated in a range with
lower LSNs. Another client's upload of the same key got the same id, and the first client completed it with its own parts.
ETags of appended objects could repeat in the same way. 20762d9 fixes both, by an offset from the bucket id.

## The TLS handshake test

It accepted a closed connection but not a reset one, and a close with an unread ClientHello is a reset. It now accepts both. A second
author confirmed that the test was wrong, and asked for a final GET from the owner, which it now has.
