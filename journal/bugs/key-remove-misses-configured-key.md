# `key remove` called a key invalid that every gateway accepted

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An operator replaced the configured key, and put the new one in their own file first. `key remove OLD` then said "not a valid access key",
and `key list` omitted it, but the gateways still accepted it. A key that a rebuild had disabled could not be removed without enabling it first.

**Cause.** The commands knew only etcd's keys and that of their own file, and removal required a valid key.

**Fix.** `key list`, `key remove` and `key enable` ask the running gateways for the ids of their configured keys, and warn if one does not answer.
A disabled key can be removed. For an unknown id, the error names the remedy for a gateway that is down.

**Rejected.** Revoking any id with a warning: a script would take the removal of a mistyped id for a success.

**Cost.** These commands wait up to 2 s for a silent gateway.

**Tests.** `test_key_of_only_the_gateways_files_is_listed_and_removed` and `test_key_that_a_rebuild_has_disabled_can_be_removed`.
