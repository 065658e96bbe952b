# A rebuild adopted a drive from a rehearsal

**Found by** an independent tester (a model) of the cluster's identity. Only the name of its script survived, so the case is a reconstruction.

**How it showed.** A rebuild was rehearsed on copies of the drives. When the real etcd was lost, one copy was attached in place of its
original. The rebuild restored the rehearsal's contents, and lost every later write.

**Cause.** The copy has the cluster's id, and the rehearsal had raised its epochs above all real ones. The highest epoch wins.

**Fix.** Drives report the ids of the rebuilds after which they have served. `check_rebuild_ids` refuses if records would take precedence
that follow a rebuild which fewer than three failure domains know, or which three lack.

**Attempts.** At first `--ignore-missing-targets` skipped the check, so an operator who needed that flag never saw the refusal. Some override is
necessary, because drives in three domains can miss a real rebuild. It is now `--accept-old-drives`.

**Cost.** That flag, if etcd is lost again before all targets have seen the end of a rebuild.

**Tests.** `ThreeTargetIdentityTest.RebuildRefusesADriveFromARehearsal`, and `cluster_selection_test.cc`.
