# Behind nginx, an abandoned append followed a later DELETE

**Found by** an independent tester (a model) of the S3 clients.

**Symptom.** nginx was paused for 5 s. Of 14 appends whose clients had timed out, 10 to 12 then created a key after its DELETE, or extended the key's next trip.

**Cause.** nginx does not pass on a close that arrives while it streams a body. The [earlier fix](late-mutation-behind-its-close.md) kept appends streamed, on the wrong assumption that a late append is always harmless.

**Fix.** The documented configuration buffers appends too. The [signing times](delayed-append-joins-next-trip.md) alone do not suffice, because deleting a missing key leaves no tombstone.

**Cost.** nginx writes appends of over 128 KiB to a temporary file, and one that takes over 15 minutes outlives its signature. The gateway no longer sees
[how long a retry's transfer took](slow-recreation-is-refused.md).

**Test.** `test_paused_proxy_does_not_forward_abandoned_appends`.
