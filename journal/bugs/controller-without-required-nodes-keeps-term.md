# A controller without gateways or a third failure domain kept long terms

**Found by** an independent tester (a model) of the controller's fixes. The last row was found while writing the tests.

| Case | Effect |
| --- | --- |
| Two controllers were cut off from the third, and from four of six targets | The active one never resigned, and writes stopped |
| One missed only its standby and the third target, which had been down for 40 s | Writes resumed 36 s after its return |
| One lost all gateways after another link's failure had doubled the terms | A failover took 32 s |
| A standby lost power together with most nodes | The other two resigned in turn |

**Cause.** [Three earlier fixes](controller-without-standby-links-keeps-term.md) each had their own condition for a controller that cannot work, which also depended on which standbys answered.
And any running standby vouched for a silent one.

**Fix.** One condition remains: it hears no gateway, or a silent target leaves it without three writable domains. Such a controller resigns if a running standby may be better connected,
and its timeout doubles only once. Whether a standby runs is now known for each.

**Cost.** Controllers that are partitioned from each other alternate about every 5 s while such nodes are really down. A silent standby makes each other one write to etcd as often as the active one, while a node is silent too.

**Tests.** `ResignationTest.TwoControllersWithoutAThirdDomainLeaveTheTermToTheThird`, `StandbyThatMissesOnlyTheThirdDomainGetsOnlyShortTerms`,
`DoubledTermEndsWhenItsControllerLosesAllGateways` and `ControllerKeepsItsTermIfAStandbyLosesPowerWithMostNodes`.
