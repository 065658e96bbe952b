# StatusFiguresTest failed on one seed in a hundred

**Found by** the simulator: 4 of 440 seeds saw the fill rise by 2.0 to 2.6% after a target's crash, where the test allowed 2%. A change to
the bucket requests moved the default seed among them.

**Cause.** The test was wrong. The fill is that of the targets that are up. If the crashed target has fewer replicas than the mean, the
others really are fuller than the cluster was. A prediction from each object's location matched the status within 0.03% on 440 seeds.

**Fix.** The limit of 2% now applies above that prediction, where it is higher than the earlier fill. The test also requires the final
figure to be within 0.1% of the prediction, which it did not check before. The product is unchanged.

**Test.** `StatusFiguresTest.FailuresNeitherRaiseFillNorChangeObjectCount`, on seeds 1 to 440.
