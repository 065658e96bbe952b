# A first append that got 400 delayed the key's next trip

**Found by** an independent tester (a model) of the core.

**Symptom.** A client whose clock was 10 minutes ahead appended other bytes at offset 0, and got 400. After the trip's deletion, 14 of 14 first appends got 503.

**Cause.** The owner logged the signing time of a possible retry before the gateway had compared the bytes.

**Fix.** The gateway sends that time after the comparison. A fingerprint at the owner cannot decide it, because a large body has not arrived by then.

**Cost.** A newly signed retry of a first append takes one more round trip.

**Test.** `test_refused_append_does_not_delay_the_next_trip`.
