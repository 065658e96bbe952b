# A new controller that no target could call kept its term

**Found by** an independent tester (a model) of the controller's fixes.

**Symptom.** A firewall kept the targets from connecting to one standby. After a restart gave it the term, it recorded all six as lost, and writes stopped beside two healthy controllers.

**Cause.** A target sends no heartbeat while it mounts, and the controller assumed that of any target without a report. That count restarts with each term.

**Fix.** A probe's reply says whether the node is registering or sending heartbeats. The tester proposed "has mounted", which misses a restarted target that cannot register.

**Test.** `NewTermTest`.
