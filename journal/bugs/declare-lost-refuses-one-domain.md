# `rebuild --declare-lost` refused one lost failure domain

**Found by** an independent tester (a model) of the rebuild.

**How it showed.** etcd and one rack of three targets were lost. The refusal offered only `--ignore-missing-targets`.

**Cause.** Only etcd and the lost targets knew their failure domains, so each counts as a domain of its own.

**Fix.** The refusal is right, and stays: the three might hold every replica of the newest log segment. It now says how to supply the missing fact: start
those targets with empty drives and their previous names and domains. With real processes, `--declare-lost` then succeeded.
At first a target that no segment table names still counted separately, so the remedy was refused when little data was stored. The
[list of targets](../target-list.md) now shows that such a target is one of the missing ones.

**Rejected.** Storing all targets' domains on the drives: an outdated list would turn a refusal into a loss.

**Tests.** `RefusalSaysHowToSupplyTheDomainsOfLostTargets` and `EmptyDrivesSupplyTheDomainOfTargetsWithoutReplicas`.
