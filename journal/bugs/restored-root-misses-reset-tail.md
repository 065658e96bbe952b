# A root from an etcd snapshot served without its tail, and reset live data

**Found by** the simulator: in seed 71055133 of version 0.2.0, a reset left a live chunk in two failure domains.

**Wrong guess.** The run had two mistaken `declare-lost` commands, which were suspected. They play no part: the reset followed the run's
restore of etcd from a snapshot.

**Cause.** Recovery detects an old root by a higher root sequence in a zone header. An idle range can install a checkpoint in its open
checkpoint zone, and reset the log segment that it covers, without allocating any zone. The snapshot's root then lists a segment of which
no replica exists, exactly like an unused standby. The range served without those records until another node's halt reached it, 0.4 s
later. In the seed they were GC's moves, so their destination looked like an orphan. In a scenario, a deleted object returned.

**Fix.** A used log segment leaves the root only after a manifest covers it, and the latest manifest is always on the drives. So the targets
now also report the highest `checkpoint_lsn` among the manifests since the root's last recovery. A recovered log that ends below it
halts the cluster, before anything is reset. The check is skipped if an operator has accepted the loss of a replica that could hold the log's end.

**Rejected.** Comparing the halt key in every update of a root only shortens the race, and needs some other node to notice. Keeping
a log segment until a newer zone exists would stop a full cluster, which must return that zone at once.

**Cost.** A recovery that the controller has not verified makes each target read the summaries of the range's checkpoint zones. Not timed.
If that outlasts the request's timeout, the next attempt finds them in the summary cache (by reading).

**Test.** `RestoredSnapshotTest.ManifestExposesARootWhoseTailWasReset`. Four of its six placements failed without the fix.
