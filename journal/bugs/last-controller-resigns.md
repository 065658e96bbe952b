# The only running controller resigned during a failover

**Found by** an independent tester (a model) of the core.

**Symptom.** With three of four gateways, two targets, two controllers and etcd's leader paused, a failover took 10.6 to 11.9 s.

**Cause.** The new controller heard fewer than half of the nodes, and took every registered controller for a standby. It resigned, waited for itself, and distrusted itself again.

**Fix.** A controller that doubts its links sets `seeks_standby` in the leader key, and each standby answers by rewriting its own key. It resigns only after such an answer.
A probe could not tell a paused standby from a failed link. In a first attempt the standbys rewrote their keys all the time, which exceeded `ScaleTest`'s limit on writes to etcd.

**Cost.** A standby of 0.2.0 does not answer, so a newer controller does not resign in its favor.

**Test.** `ResignationTest.LastRunningControllerKeepsItsTerm`.
