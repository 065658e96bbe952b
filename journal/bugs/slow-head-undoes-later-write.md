# A DELETE or copy with a slow head undid a later write

**Found by** an independent tester (a model), in random histories that did not aim at it.

**Symptom.** The first bytes of a request arrived at once, and the rest of its head 5 s later. It executed without any check, and removed an acknowledged PUT.

**Cause.** A request without a body counted as complete at its first byte, so it looked prompt and its signature timely.

**Fix.** The owner refuses every [overtaken request](../overtaken-requests.md). The gateway also records the end of the head, so a slow head waits for the close like a slow body.

**Tests.** The cases `*-head-*` of `test_delayed_mutation_executes_only_if_it_undoes_nothing`.
