# A refused append changed the object's date

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** After any change of its range's owner, an append below the object's size with other bytes got 400 or 412, and advanced Last-Modified. That restarted the object's lifecycle age.

**Cause.** The retry of a trip's last append [dates it again](../time-in-replies.md#design). The owner did that for every request that might be such a retry, before the gateway had compared the bytes.
By reading, the gateway also corrected the date if the round that logged such a request's mark was slow.

**Fix.** The owner only flags the response. After a successful comparison the gateway sends the confirmation that already recorded a retry's signing time, which now also dates the object.
A `correct_date` request would have been simpler, but it fails while the log is stalled, and a retry must succeed then.
A gateway of 0.4.0 sends no such confirmation, so the owner keeps its earlier behavior until the upgrade is finalized.

**Cost.** The first retry of a last append under a new owner takes one more round trip.

**Tests.** `test_refused_append_keeps_the_date_under_a_new_owner`. `RetryCorrectsTheDateIfTheSenderHasFailed` shows that the correction remains.
