# A controller that reached no standby and too few targets kept its term

**Found by** an independent tester (a model) of the core.

**Symptom.** The active controller lost its links to both standbys and to one of three targets, or four of six. It declared those down, and writes failed for the whole partition.

**Cause.** It still heard half of the nodes, and no standby could tell it that the targets ran. [An earlier fix](controller-keeps-term-without-nodes.md) covered that only for gateways.

**Fix.** It also resigns if no standby answers while fewer than three failure domains are writable, provided that etcd shows a running standby. The tester's script then waited 3.0 s.

An independent tester (a model) of that fix showed a regression. While only two domains were up, a connected controller alternated with an isolated one, and their terms doubled.
Writes resumed 58 s after the third domain's return. The timeout of a controller that reaches no standby, and misses most nodes or all gateways, now doubles only once.
The next tester showed that two such controllers then alternated every 5 s, so no grace period ended and nothing was repaired. The limit now applies only to one that lacks all gateways or a third domain.

**Rejected.** Resigning for any silent node: a standby that is cut off with one failure domain would take the term from a controller that can work.
So such a controller still declares targets down if writes continue without them.

**Tests.** `ResignationTest.ControllerThatReachesNoStandbyAndTooFewTargetsResigns`, `IsolatedStandbyGetsOnlyShortTerms` and `TermsBecomeLongIfDisconnectedControllersCanBothWork`.
