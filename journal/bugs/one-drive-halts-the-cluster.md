# One drive halted a cluster whose etcd was intact

**Found by** two independent testers (models), of the restore and of the upgrade procedures.

**How it showed.** Every request got 503 with "etcd was lost or restored", in two ways. A target missed a rebuild, and then started once
without its disk and once with it. Or a target started once with the configuration of a cluster that had no bucket yet.

**Cause.** Generations were compared although different etcd histories had issued them. A rebuild restarts them, and the exemption for
that lasted for one start. The second cluster took the visitor for its own lost data, and gave it a generation.

**Fix.** Each rebuild draws an id, which drives store with their generation, and generations are compared only under the same id. A drive of
another cluster is always foreign. See [cluster-identity.md](../cluster-identity.md).

**Tests.** `DriveIdentityTest.DriveThatMissedARebuildReturnsAfterAStartWithoutIt` and
`DriveAdmissionTest.VisitToAnotherClusterChangesNeitherClusterNorDrive`.
