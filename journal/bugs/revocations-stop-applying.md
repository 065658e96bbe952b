# With many revocations, a new one never applied

**Found by** an independent tester (a model) of access control.

**Symptom.** With 30,000 revocations and 16 gateway threads, revoked credentials still got 200 after 75 s, the health was `ok`, and a
restarted gateway answered 503 for as long.

**Cause.** After each change, every thread read all revocations at one revision, in logged transactions of 32 keys. The controller
compacts that revision after 10 to 20 s, so the read failed and started again. The command and the copy to the drives also read everything.

**Fix.** The cost of a change no longer depends on the number of revocations.

- The value of etcd's `access/revision` holds the last 128 changes, each with a hash of the state before it. Gateways and the recorder
  apply what follows their own state. Whoever does not find it there reads everything, and follows the log meanwhile. A hash, unlike
  a sequence number, is not reused by a restored etcd, and the value `1`, which 0.2.0 and a rebuild write, reads as a gap.
- One thread of a gateway loads the keys into a cache that all threads share.
- The complete read uses pages of 10,000 keys outside the Raft log, and needs no snapshot, because revocations are final.
- Controllers ask each gateway whether its copy is missing or over 10 s old, and the status then shows `keys_outdated`.

| Option | Result |
| --- | --- |
| Filter by `min_mod_revision` | Not built. etcd still reads every key of the range for each gateway |
| Keep revocations only on the drives | Not built. A revocation would depend on one range, and 0.2.0's gateways would forget them during an upgrade |
| One etcd key for each log entry | Not built. It needs the same compare-and-swap, and trimming too |

**Measured** once, with 300,000 revocations and 2 gateways of 8 threads, on 32 cores at a load average of about 35: 403 came 0.4 s after
the command, and a restarted gateway served after 5.5 s. Each starting gateway reads all revocations from etcd; 48 at once were not measured.

**Tests.** `RevocationTest.NewRevocationReadsNoEarlierOne`, `BurstLongerThanTheChangeLogIsAppliedAndRecorded` and
`RevocationByAnEarlierVersionApplies`; `test_status_names_a_gateway_with_outdated_keys` in `tests/integration/test_revocations.py`.
