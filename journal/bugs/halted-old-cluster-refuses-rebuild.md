# A cluster that an earlier version had halted could not be rebuilt

**Found by** an independent tester (a model) of the cluster's identity, before the release. Only the name of its script survived, so the case is a reconstruction.

**How it showed.** Version 0.2.0 halted on an empty etcd, and was then upgraded. The rebuild reported missing drives on every target,
although all were present. Its only advice that worked was `--ignore-missing-targets`.

**Cause.** That etcd has a temporary cluster id. Targets accepted their drives because etcd listed them, but compared only the id when they
decided whether they had started without any.

**Fix.** Both decisions use one rule. The rebuild names the temporary id, and asks for the first steps of the runbook: stop all nodes, and start an empty etcd.

**Rejected.** Continuing with the temporary id. The earlier version listed any drive under it, even one of another cluster, and a drive
that returned later would be foreign.

**Cost.** One more restart of a cluster that is already halted.

**Test.** `ThreeTargetIdentityTest.RebuildRefusesATemporaryClusterId`.
