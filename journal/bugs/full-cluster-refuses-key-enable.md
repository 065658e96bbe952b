# After the rebuild of a full cluster, only one key could be enabled

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The second `key enable` failed with "the cluster is full". After one mistyped id, no key could be enabled, so nobody could delete objects.

**Cause.** Enabling an id without a stored secret creates one, which a full cluster cannot record. The command required the whole synchronization
to succeed, although it needs only the direction from the drives to etcd.

**Fix.** The recorder restores everything before it writes anything, and `key enable` requires only the restore. It warns about an id that is
neither configured nor recorded. It cannot refuse one, because that may be the key in another gateway's file.

**Tests.** `RevocationTest.FullClusterRestoresRevocationsAlthoughItCannotRecord`.
