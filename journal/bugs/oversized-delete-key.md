# DeleteObjects quoted oversized keys

**Found by** an independent tester (a model) of access control.

**Symptom.** 28 requests, each with one key of 4 MiB, grew a gateway by 846 MiB with a budget of 128 MiB. Each wrote 12 MiB to the access log.

**Cause.** The result and the log line quoted the key that had been refused. A version id, a condition and an element's name were quoted in the same way, and the response was not charged to a budget.

**Fix.** An oversized key or condition fails the whole request with 400, and every error message is cut at 2 KiB. The response is charged before the first deletion. Charging it afterwards, as
listings do, was rejected: a refusal for overload must have no effect. The same requests now grow the gateway by 8 MiB.

**Test.** `test_oversized_text_in_delete_objects_gets_a_short_error`.
