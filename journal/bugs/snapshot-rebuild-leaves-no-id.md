# `rebuild --halt` left no id on the drives

**Found by** an independent tester (a model) of the rebuild.

**How it showed.** A drive copy from a rehearsal with an etcd snapshot was adopted by the real rebuild, and 20 of 20 later objects were 404.

**Cause.** Only a target that had started in a halt stored the rebuild's id and epoch. With a recent snapshot, the targets mount before the halt.

**Fix.** A target that a rebuild surveys allocates no replica until it has read etcd without a halt, and stored any new id. Every target also checks in each
new controller term, which covers one that the rebuild did not reach.

My first attempt still described the drives as at their mount, so a later rebuild of running targets refused them.

**Rejected.** Reacting to the halt in heartbeat replies: a target can miss all of those.

**Cost.** Five etcd reads for each target and controller term.

**Tests.** `RehearsalTest.RebuildRefusesADriveFromARehearsal/1`, `TargetThatWasPausedDuringARebuildStoresItsId`, `RebuildsOfRunningTargetsShareOneHistory`.
