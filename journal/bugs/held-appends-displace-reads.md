# While no write could commit, held appends displaced the reads

**Found by** an independent tester (a model) of the fixes to requests.

**Symptom.** With one of three failure domains down, and 8,000 vehicles on one gateway thread, 291 of 600 GETs got 503.

**Cause.** A gateway holds each append for 4 s, so the appends used up `max_active_requests`.

**Fix.** An eighth of that limit is reserved for reads. Refusing the appends at once was rejected, because a short outage would then reach the clients.

That first fix missed the body budgets. An independent tester (a model) of the core exhausted them with appends of 128 KiB and 4 MiB, and 160 to 241 of 300 GETs got 503.
With an eighth of each budget reserved too, none did. A reader that shares the writers' credential gets about half of each reserve.

**Test.** `AdmissionTest.HeldMutationsDoNotDisplaceReads`. `test_stalled_clients_do_not_starve_others` expects that its GET evicts a stalled PUT, which the reserve made unnecessary.
Evicting before the use of the reserve did not change that, because no client has stalled for a second by then. The test now starts its stalled GETs last, so that they use up the reserve.
