# `remove` reported success for a target that had a controller's name

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** It removed the stopped controller, left the target, and exited with 0. While that controller ran, the target could not be removed.

**Cause.** Controllers register under another prefix, so equal names are accepted, and the command stopped at the first match.

**Fix.** It removes each of the two unless it is needed, and fails with both outcomes if one remains. Refusing equal names would have stopped clusters that have them.

**Test.** `test_remove_reports_each_role_of_a_shared_name`.
