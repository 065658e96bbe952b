# A paused gateway executed an administrator's command late

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A gateway paused during `bucket set --keep-deleted 0s`, which succeeded through another one. When it resumed, it undid a later `7d`, so deleted objects were lost. The same reverted a webhook's URL,
and let an aborted `deleted restore --replace` replace a later PUT. By reading, `quota` had the bug too.

**Cause.** The handlers had no caller to check, and answered a conflict by applying their change to the newer state.

**Fix.** A command [names the state that it has seen](../overtaken-requests.md#commands).

**Tests.** `LateCommandTest`, `LateRestoreTest`, and `test_paused_gateway_does_not_undo_a_later_command`.
