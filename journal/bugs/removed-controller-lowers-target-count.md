# Removing a local controller lowered the count of targets

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `zonestore remove controller-2 --dir DIR`, `cluster.json` had `"targets": 2` with three targets. By reading, `cluster up` then waits for one target too few.

**Cause.** `ClusterDirectory::remove_node` treated every node that is not a gateway as a target.

**Fix.** Each role lowers only its own count. `coordinators` also counts etcd's members and stays, so the next `cluster up` adds a controller with a new name.
`cluster up --targets COUNT` corrects a count that is already too low.

**Test.** `test_removal_of_a_controller_keeps_the_shape`.
