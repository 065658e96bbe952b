# An abandoned copy committed long after its close, and undid later writes

**Found by** an independent tester (a model) of the clients.

**Symptom.** A client's link failed during a long CopyObject, so its close was lost. The copy committed 10 to 15 s later, replaced acknowledged appends, and brought a deleted key back.

**Cause.** The checks took the request's last byte for the end of any delay. Reading them showed a second hole: the retry of a refused slow PUT passed even if it was abandoned and overtaken in turn.

**Fix.** The owner refuses every [overtaken request](../overtaken-requests.md), including a retry.

**Tests.** `test_slow_copy_does_not_undo_a_later_write`, and `LateRequestGuardTest.RetryIsRefusedIfItIsOvertakenToo`.
