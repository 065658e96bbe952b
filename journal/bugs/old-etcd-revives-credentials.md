# An empty or restored etcd made removed keys and revoked credentials valid

**Found by** the project's own review, and shown on real processes by two independent testers (models).

**Symptom.** After etcd lost its data under running gateways, a removed key overwrote an object for up to a second. After a snapshot was
restored with all nodes stopped, a removed key deleted objects for 1 to 2 s, a key added since was lost, and the health stayed `ok`.

**Cause.** A gateway replaced its keys and revocations by whatever etcd held. A change of keys advanced no version that the drives record,
so nothing detected a snapshot that lacked only such changes.

**Fix.**

- A gateway never drops a revocation that it has seen.
- Recording a change on the drives advances the catalog version, so an etcd without that change halts the cluster. `key add` and
  `key enable` now wait for that too, and warn if it fails.
- A gateway accepts keys from etcd only after it has loaded all revocations and the drives have confirmed the catalog version.
  Revocations need no confirmation, so they apply while the first range is unavailable.

Merging the drives' revocations at each start, without a halt, was considered. It would not have brought back an added key.

**Cost.** A starting gateway answers 503, and an added key is not valid, until the first range serves. Each recorded change makes the
gateways read the buckets again, at most every 2 s. If the first range awaits a target after a power loss, restarted gateways
refuse every object, since they cannot know whether etcd has lost a revocation. At first that 503 did not name the target, which
`test_rolled_back_drive_boots_first` caught. It now gives the cause to requests with a valid signature.

**Tests.** `test_snapshot_that_lacks_only_a_key_removal_halts_the_cluster` in `tests/integration/test_revocations.py`;
`RevocationTest.EmptyEtcdChangesNothingOnARunningGateway` and `GatewayLoadsNoKeyUntilTheDrivesConfirmEtcd`.
