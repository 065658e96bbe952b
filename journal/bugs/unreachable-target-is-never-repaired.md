# The replicas of an unreachable or crash-looping target were never repaired

**Found by** an independent tester (a model) of the network. Its developer found the crash loop by reading.

**How it showed.** A target lost all packets above 1,500 bytes. After 90 s it was still `unreachable`, and two more crashes made its objects unreadable.

**Cause.** The grace period counted only while heartbeats were absent, and each return or registration restarted it.

**Fix.** It counts all time out of service, across boots, and only time in service reduces it. See [the rule](../missing-copies.md).

**Tests.** In `MissingCopiesTest`: `UnreachableTargetIsRepaired` and `CrashLoopDoesNotRestartTheGracePeriod`. `TimeInServiceRestoresTheGracePeriod` is the control.
