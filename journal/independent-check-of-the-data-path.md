# An independent check of the data path

An independent tester (a model) checked relayed replication, batching, owner routing, copies at the targets, worker threads, process members and STS.
It found no loss, wrong answer, crash or security hole. Some waits exceeded 10 s. Other work loaded the machine throughout, so no time here is a benchmark.

## Promises

| Source | Promise | Check |
| --- | --- | --- |
| P1 | Three failure domains; survives two targets and any gateways | `locate` in the audit. The generator reads everything after all gateways and two targets were killed |
| P2 | Every gateway returns the new content; appends keep their order, without gaps or duplicates | `bench check`, and the audit's linearizability |
| P3 | 404 after a DELETE; GC removes nothing live | The same, while GC runs continuously |
| P4 | Retryable errors for at most 10 s, and never stale data | The waits in both histories |
| [Promises](../docs/promises.md) | A 4xx or 507 has no effect; no attempt undoes a later one; old or empty drives and any partition lose nothing | The audit and the copy checker |
| [S3 API](../docs/s3-api.md) | A copy is one version of its source; a copy onto itself undoes no append; an aborted PUT changes nothing | The copy checker |
| [Runbook](../docs/runbook.md) | Nodes upgrade one at a time, and can return to 0.3.0 before the finalization | All three checkers |
| [Security](../docs/security.md) | A policy grants only its rows of the table; a revocation ends uploads, and survives a rebuild | [STS](#sts) |

## Histories

Each cluster had 3 gateways of 2 threads, 3 controllers, 3 etcd members, and 12 file targets of 224 MiB with zones of 1 MiB. Three workloads ran together:
`bench fleet` at 80 to 250 operations per second, the audit, and a copy checker. That one compares every byte after copies of whole objects, of ranges as parts, onto the same key,
of growing trips and of sources that are deleted or replaced meanwhile, and after aborted PUTs and appends of 2 to 8 MiB.

Faults of 3 to 7 s came in random order. They killed, paused or partitioned the busiest gateway, two targets, or the active controller with etcd's leader. Links between targets
lost everything, one direction or large packets. One drive returned empty, or one or two returned old. Targets were drawn at random, so they were both relays and behind one.

| Run | Commit | Fill | Faults | Generator's requests; audit's attempts | Longest wait in each, s |
| --- | --- | --- | --- | --- | --- |
| Relay, with saturated cores | 2de02592 | 87% at the end | 19 | 100,734; 7,242 | 39; 61 |
| Direct, with saturated cores | 2de02592 | Not sampled | 14 | 62,660; 5,062 | 16; 9.7 |
| Relay; 70 targets and 3 threads, to share connections | 2de02592 | 33 to 39% | 10 | 33,969; 17,143 | 1.9; 2.8 |
| Upgrade, full downgrade, upgrade, finalization; relay | b75052ce | 78 to 88% | 67, mostly restarts | 47,872; 15,599 | 5.2; 5.0 |
| Relay, through the documented HAProxy | b75052ce | 79 to 86% | 20 | 47,843; 11,328 | 6.8; 8.0 |
| Relay | b75052ce | 78 to 89% | 16 | 49,901; 11,736 | 12; 36 |
| Direct | b75052ce | 81 to 89% | 14 | 51,867; 10,667 | 32; 61 |
| Relay | d7a68586 | 80 to 90% | 18 | 62,907; 21,460 | 120; 31 |

No history violated consistency. The copy checker verified 2,664 reads of 9,165 MiB, after 482 successful copies, 300 copied parts and 531 aborted bodies.
The last four runs rebuilt etcd before the read-back of the audit and of the copies. The first run killed no targets at its end, because it was too full to be healthy.

**The long waits.** The audit never deletes most of its keys, so the clusters grew past 85%, which was a mistake in the method. In the last three rows the waits above 10 s came
after the fill had passed 85%, with 507 or with 503 for GC. In the direct run they began when two drives returned old, which is a [known issue](bugs/stale-drives-cause-507.md).
The generator failed the last run, whose last writes got 507 for 120 s at 90% with two targets down. **So these runs neither confirm nor refute the 10 s bound at exactly 85%.**

**Reports that were not bugs:**

- One `locate` showed two replicas, within a second after two drives were found stale. The command omits lost replicas, and the audit's check assumes that none is lost.
- The audit takes a proxy's 502 and 504 for violations. A copy of it that treats them as unknown outcomes ran behind HAProxy. The table of unknown outcomes omitted them too, and now has them.
- The tester's script ended two further runs early, without a read-back. It killed the generator, and one history then had 9 reads of writes that were in flight, and so unrecorded.

## Directed runs

| Run | Result |
| --- | --- |
| Five faults of 20 s on only the links between 6 nearly empty targets: all, one target's, one way, large packets, 20% loss | No retry. The longest latency was 377 ms with relays, 192 ms without, and 155 ms in 0.3.0, which did not use those links |
| 18 copies of a trip of 30 MiB while GC ran | 13 were exact, of which 9 had a source that moved around the copy. Of 6 whose source was deleted, 5 got 503 and created nothing |
| 25 aborted copies of 100 MiB, and 25 aborted PUTs | The live bytes returned to their earlier value |
| 2,733 abandoned TLS handshakes and 777 aborted hashed bodies, with 90 certificate reloads and 9 shutdowns | No crash. The 427 PUTs beside them had the right bytes, ETags and checksums |

## STS

With boto3 and the AWS CLI, directly and through HAProxy and nginx, at 2de02592:

- Of 1,132 random policies, 200 were accepted, and 4,000 requests with their credentials were compared with a small IAM evaluator. The only excess was in 90 listings. In the six that
  were inspected, `s3:ListBucket` named `BUCKET/PREFIX/*`. IAM grants nothing for that, and the manual says that it lists the prefix.
- Deny, NotAction, Principal, wildcards, variables, other conditions, deep nesting, bad session names and further parameters got 400. Scoped credentials could not call AssumeRole.
- After `credential revoke --session-name`, open uploads, Complete, presigned URLs and forms got 403, and a follower received no later append. New credentials under that name worked at once.
  The revocation survived a restart and a rebuild of etcd, and reached a gateway that was paused during the command.
- The access log had no secret or token. **A new request with revoked credentials is logged without `session_name`,** so finding a stolen vehicle's attempts needs the `issued_access_key_id` of its AssumeRole line.

## The simulator

All 12,750 seeds passed: 2,550 each without an option and with `--full`, `--rebuilds`, `--upgrades` and `--takeovers`. Each option starts 100,000 after the one before.

| Commit | First seed | Seeds per option |
| --- | --- | --- |
| 2de02592 | 210,000,000 and 211,000,000 | 150 and 800 |
| b75052ce | 212,000,000 | 1,000 |
| d7a68586 | 213,000,000 | 600 |
