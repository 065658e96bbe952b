# A range tried every thread of two partitioned gateways

**Found by** an independent tester (a model) of the gateways' readiness.

**Symptom.** Two of four gateways, with eight threads each, lost their links to the targets or to the other gateways. A range alternated between them for 32 s or 15 s.

**Cause.** Only a thread that uses a link notices its failure, and the controller judged each thread alone.

**Fix.** One such thread makes its whole gateway a second choice for ranges, and a partitioned one also ends its gateway's vote. The tester's script then waited 6.6 s and 2.7 s, in one run each.

**Test.** `PartitionedThreadsTest`.
