# A deleted key got an earlier generation back

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** A PUT that named the generation of a missing key got 412 after an object had been written and deleted, but succeeded 30 minutes later, and recreated the object.
A deleted trip's key returned to the generation from before a second DELETE as soon as its range's marks overflowed: 35 of 1,200 keys within 7 minutes, at 38% fill.

**Cause.** Without a mark, the generation came from `range_mark_ms`, which only an overflow raised. Marks that expired, tombstones that ended and expirations left it at 0.
A trip's tombstone also kept its older mark when the later one was discarded.

**Fix.** Whatever discards a mark [moves the range's horizon](../generations.md#missing-keys), whose random id is part of each missing key's generation.

**Test.** `KeyGenerationTest.NoGenerationReturnsAfterALaterMutation` mixes mutations, expirations, overflows, merges, failovers and steps of the clock in both directions.
