# A reservation in another range caused a final 403

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** With no stored byte and an upload of 18 MiB in progress, a PUT of 4 MiB to another range of a quota of 20 MiB got 403, which no SDK retries. In the same range it got 503.

**Cause.** A range reported one sum to the ledger, so a refusal could subtract only its own range's reservations.

**Fix.** Reports and totals name their reserved part. Release 0.4.0 ignores that field, which only brings the earlier answer back, so it needs no cluster version.

**Test.** `ReservationInAnotherRangeCausesOnlyARetryableError`.
