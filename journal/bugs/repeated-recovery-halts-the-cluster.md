# A repeated recovery halted a cluster whose etcd was intact

**Found by** a review of the code (by a model), and then shown by a scenario. No release has it: it came with [the check of manifests](restored-root-misses-reset-tail.md).

**Symptom.** After a total power loss, the cluster halted with "etcd is older than the drives", and needed a rebuild.

**Cause.** A manifest covered the log's last record, an epoch start, and was never installed. Recovery drops such a record, and allowed for that in the check.
But a rewrite that lacks zones removes the superseded segments from the root, including that record's, and starts again. The next attempt found a log that
ended below the manifest. The review expected that to need two power losses, but the same owner's retry suffices.

**Fix.** That update of the root also sets `checked_epoch`. Later attempts of that epoch skip the comparison, and later epochs ignore the manifests of earlier ones,
as they do after a complete recovery. A snapshot of such a root is still exposed, because every later manifest has at least that epoch.

**Rejected.** Keeping the epoch start's segment until the recovery ends: a full cluster needs its zone for the rewrite.

**Wrong attempts.** Eight earlier scenarios and my first one did not halt. In mine, GC logged a release after the epoch start. GC waits for the index, so the test makes that load slowly.

**Cost.** One field in the root, which 0.2.0 ignores.

**Test.** `DroppedEpochStartTest`, with one power loss and with two. Without the fix both halt, and at least one does with 8 of 12 seeds.
