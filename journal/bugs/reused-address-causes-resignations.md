# A replaced node's address made healthy controllers resign

**Found by** an independent tester (a model) of the [check of the controller's links](controller-keeps-term-without-nodes.md), which had introduced it.

**Symptom.** After a gateway was replaced by one with another name at the same address, the controllers resigned in turn, and the status showed
`controller_unreachable`. The doubled timeout then delayed a necessary resignation for over 30 s.

**Cause.** The successor answered the probes of the old node, which therefore looked like a running one whose heartbeats are lost.

**Fix.** A node is no suspect while another one sends heartbeats from its address. Comparing boot ids was rejected: a restarted node that cannot reach
the controller has a new one too, and must count.

**Test.** `ResignationTest.ControllerKeepsItsTermIfANodeIsReplacedAtItsAddress`.
