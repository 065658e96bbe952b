# The refusal of a large write lacked the generation

**Found by** an independent tester (a model), in random histories of 0.4.0.

**Symptom.** A staged body got 412 or 404 without `x-zonestore-generation`, if its key changed during the transfer and another thread owned it.

**Cause.** The gateway then aborts the staged body. That call looks up no key, and its forwarded reply stored 0 over the refusal's value.

**Fix.** `RangeCall::report_generation` ignores 0, so a forwarded call behaves like a local one.

**Test.** `test_refusal_of_a_staged_body_has_the_generation`.
