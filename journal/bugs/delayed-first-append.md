# A delayed first append recreated a deleted trip

**Found in** [the project's own analysis](../stale-reads-and-replays.md), for a key that had a second trip meanwhile. An independent tester (a model) of the
connectors showed it for a key's only trip: the uploader's next first append was longer than the one that a paused HAProxy held (3 of 3).

**Cause.** The tombstone refused only a first append with the fingerprint of the latest trip's stored first body, and each new trip reset its signing time.

**Fix.** The stamp's signing time never decreases, across the key's trips, and every first append that was signed before it is refused. The stored
format is unchanged. The fingerprint now decides only within the stamp's own second. Refusing that whole second was rejected without building it:
every quick sequence of append, DELETE and append would get a 503, and a presigned URL could never recreate its trip.

**Cost.** A client whose clock is behind that of the previous writer gets one 503, after 1 s, when it recreates a trip with other bytes too. Unless it
sends `amz-sdk-invocation-id`, it is refused until its clock has passed the stamp. A presigned URL from before the latest append must be signed again.

**Tests.** `tests/integration/test_delayed_first_append.py`. One assertion there demanded that a first append with other bytes succeed
although it was signed a minute before the trip's latest append, which is this bug. It now expects 503.

**A delay of over a day**, which only a presigned URL's signature outlasts, still recreated the trip: with all clocks advanced by 26 hours, such a URL got 200 on real processes.
Refusing signatures of that age would end the URLs' lifetime of 7 days, so a tombstone is now kept for 8 days. That costs 8 times as many tombstones, in memory and for
a listing to skip. An append-only credential may still reuse the key after a day. The test is `MutationPlanTest.DeletionOutlastsEveryEarlierSignature`.

**What remains.** These need a relay that also [withholds the client's close](late-mutation-behind-its-close.md):

- Two attempts of one SDK call, signed within 5 s and delayed equally, are the same input as a slow clock's deliberate recreation and its retry.
  The only other answer to that input was built: to refuse every retry. Then
  four tests failed. An SDK could not recreate a trip, and a vehicle whose clock was set back could not append to its reused key, until the clock had caught up.
  That is worse, as it needs no faulty relay, so it was removed.
  Since 0.4.0 a client can name the key's [generation](../../docs/s3-api.md#generations), as the example uploader does, and then both attempts get 412.
  The test is `test_two_equally_delayed_attempts_do_not_recreate_the_trip`. A retry is now recognized without an invocation id, which the AWS CLI never sent.
- A first append with other bytes that was signed in the same second as the key's latest append, if the deletion follows that append
  within 1 s, and the delayed append follows the deletion within 1 s. [A later fix](delayed-append-joins-next-trip.md) refuses the others.
